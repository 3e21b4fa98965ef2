#include "emulator/server/storage_backend.h"

#include <deque>

#include "emulator/seeded_content.h"

namespace blobpool::emulator {
namespace {

using s3::Reply;

struct StoredContent final : s3::Content {
  explicit StoredContent(std::shared_ptr<const StoredObject> stored) : object(std::move(stored)) {}
  std::shared_ptr<const StoredObject> object;
};

const StoredObject& get_stored_object(const s3::ContentPointer& content) {
  return *dynamic_cast<const StoredContent&>(*content).object;
}

Task<Result<StoredObject>> read_upload(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(ByteChain body, co_await read_seeded_content(source));
  co_return StoredObject{{.size = body.size()}, std::move(body)};
}

Task<Result<StoredObject>> read_upload_tail(ByteSource& source, std::uint64_t kept_size) {
  StoredObject upload;
  std::deque<Bytes> pieces;
  std::uint64_t pieces_size = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await source.read_next());
    if (bytes.empty()) break;
    upload.info.size += bytes.size();
    pieces_size += bytes.size();
    pieces.push_back(std::move(bytes));
    while (!pieces.empty() && pieces_size - pieces.front().size() >= kept_size) {
      pieces_size -= pieces.front().size();
      pieces.pop_front();
    }
  }
  for (Bytes& piece : pieces) upload.body.append(std::move(piece));
  if (kept_size < upload.info.size) {
    // A copy, because a slice would keep a whole receive buffer alive.
    upload.body = Bytes(std::string(
        upload.body.get_slice(pieces_size - kept_size, kept_size).flatten().get_view()));
  }
  co_return upload;
}

}  // namespace

Task<Reply<std::vector<s3::BucketInfo>>> StorageBackend::list_buckets() {
  co_return storage_.list_buckets();
}

Task<Reply<>> StorageBackend::check_bucket(const std::string& bucket) {
  CO_RETURN_IF_ERROR(storage_.find_bucket(bucket));
  co_return Reply<>();
}

Task<Reply<>> StorageBackend::create_bucket(const std::string& bucket) {
  storage_.create_bucket(bucket);
  co_return Reply<>();
}

Task<Reply<>> StorageBackend::delete_bucket(const std::string& bucket) {
  co_return storage_.delete_bucket(bucket);
}

Task<Reply<std::string>> StorageBackend::get_configuration(const std::string& bucket,
                                                           const std::string& name) {
  co_return storage_.get_configuration(bucket, name);
}

Task<Reply<>> StorageBackend::set_configuration(const std::string& bucket, const std::string& name,
                                                const std::string& xml) {
  storage_.set_configuration(bucket, name, xml);
  co_return Reply<>();
}

Task<Reply<s3::ListPage>> StorageBackend::list_objects(const std::string& bucket,
                                                       const s3::ListQuery& query) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Bucket> objects, storage_.find_bucket(bucket));
  co_return plan_.omit_keys(objects->list_objects(plan_.shorten_query(query)));
}

Task<Reply<s3::OpenObject>> StorageBackend::open_object(const s3::ObjectName& name) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Bucket> objects, storage_.find_bucket(name.bucket));
  const std::shared_ptr<const StoredObject> object = objects->find_object(name.key);
  if (!object) co_return make_error(ErrorCode::not_found, "key={} does not exist", name.key);
  co_return s3::OpenObject{object->info, std::make_shared<StoredContent>(object)};
}

Task<Reply<http::Body>> StorageBackend::read_object(const s3::OpenObject& object, ByteRange range) {
  const StoredObject& stored = get_stored_object(object.content);
  if (!stored.pieces.empty()) co_return co_await read_pieces(stored.pieces, range);
  ByteChain mapped;
  for (const auto& file : stored.files) {
    CO_ASSIGN_OR_RETURN(Bytes content, file->map_content());
    mapped.append(std::move(content));
  }
  const ByteChain& body = stored.files.empty() ? stored.body : mapped;
  const std::uint64_t discarded_size = stored.info.size - body.size();
  if (range.offset < discarded_size) {
    co_return s3::make_service_error(403, "InvalidObjectState",
                                     "the emulator does not keep the first {} bytes of this object",
                                     discarded_size);
  }
  co_return http::Body{body.get_slice(range.offset - discarded_size, range.length)};
}

Task<Reply<http::Body>> StorageBackend::read_pieces(const BodyPieces& pieces, ByteRange range) {
  const bool is_delegated =
      remote_bodies_.is_download_allowed && std::ranges::all_of(pieces, &BodyPiece::is_remote);
  http::Body body;
  for (std::uint64_t piece_end = 0; const auto& piece : pieces) {
    const std::uint64_t piece_offset = std::exchange(piece_end, piece_end + piece->get_size());
    const std::uint64_t begin = std::max(range.offset, piece_offset);
    const std::uint64_t end = std::min(range.get_end(), piece_end);
    if (begin >= end) continue;
    const ByteRange piece_range{begin - piece_offset, end - begin};
    if (is_delegated) {
      remote_bodies_.download.extents.push_back(piece->get_extent(piece_range));
      remote_bodies_.download_pieces.push_back(piece);
    } else {
      CO_ASSIGN_OR_RETURN(const ByteChain bytes, co_await piece->read_range(piece_range));
      body.bytes.append(bytes);
    }
  }
  co_return body;
}

Task<Result<StoredObject>> StorageBackend::receive_upload(ByteSource& source) const {
  if (upload_options_.receive_remote_upload) return upload_options_.receive_remote_upload();
  const std::optional<std::uint64_t> kept_size = upload_options_.kept_size;
  return kept_size ? read_upload_tail(source, *kept_size) : read_upload(source);
}

Task<Reply<s3::ContentPointer>> StorageBackend::stage_content(ByteSource& source) {
  CO_ASSIGN_OR_RETURN(StoredObject upload, co_await receive_upload(source));
  if (upload_options_.admit_upload)
    CO_RETURN_IF_ERROR(co_await upload_options_.admit_upload(upload.info.size));
  if (storage_.get_directory() != nullptr && !upload.body.empty()) {
    CO_ASSIGN_OR_RETURN(
        auto file, co_await storage_.get_directory()->write_file(std::exchange(upload.body, {})));
    upload.files.push_back(std::move(file));
  }
  co_return std::make_shared<StoredContent>(std::make_shared<StoredObject>(std::move(upload)));
}

Task<Reply<WallTime>> StorageBackend::commit_object(const s3::ObjectWrite& write) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Bucket> objects,
                      storage_.find_bucket(write.name.bucket));
  StoredObject object{write.info};
  const bool has_remote_piece = std::ranges::any_of(
      write.pieces, [](const auto& content) { return !get_stored_object(content).pieces.empty(); });
  for (const s3::ContentPointer& content : write.pieces) {
    const StoredObject& piece = get_stored_object(content);
    if (has_remote_piece && !piece.body.empty()) {
      object.pieces.push_back(std::make_shared<BodyPiece>(piece.body));
    } else {
      object.body.append(piece.body);
    }
    object.pieces.append_range(piece.pieces);
    std::ranges::copy(piece.files, std::back_inserter(object.files));
  }
  CO_ASSIGN_OR_RETURN(const auto stored,
                      objects->put_object(write.name.key, std::move(object), write.condition,
                                          get_boot_time() - arrival_time_));
  co_return stored->info.last_modified;
}

Task<Reply<std::vector<Reply<>>>> StorageBackend::delete_objects(
    const std::string& bucket, const std::vector<s3::KeyDelete>& keys) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Bucket> objects, storage_.find_bucket(bucket));
  std::vector<Reply<>> outcomes(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Result<bool> outcome =
        plan_.is_key_delete_failed(index, keys.size())
            ? make_error(ErrorCode::internal, "injected fault")
            : objects->delete_object(keys[index].key, keys[index].condition);
    if (!outcome) outcomes[index] = std::unexpected(outcome.error());
  }
  co_return outcomes;
}

}  // namespace blobpool::emulator
