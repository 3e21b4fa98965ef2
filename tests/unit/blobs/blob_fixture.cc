#include "blob_fixture.h"

#include <cstring>

#include "base/concurrency.h"

namespace blobpool::testing {

std::string generate_content(std::size_t size, std::uint64_t seed) {
  SeededRandomGenerator random(seed);
  std::string content(size, '\0');
  for (std::size_t offset = 0; offset < size; offset += sizeof(std::uint64_t)) {
    const std::uint64_t bits = random.generate_bits();
    std::memcpy(&content[offset], &bits, std::min(sizeof(bits), size - offset));
  }
  return content;
}

Status FakePin::check_lease() const {
  if (owner_.has_lease) return {};
  return make_error(ErrorCode::not_mounted, "the lease has lapsed");
}

bool FakePin::add_blob(const BlobKey& key, Generation evidence) {
  if (evidence + 1 < owner_.generation) return false;
  blobs_.insert(key);
  return true;
}

bool FakePin::defer_upload(const BlobKey& key, const ByteChain& content) {
  EXPECT_TRUE(has_blob(key));
  if (owner_.accepts_deferred_uploads) owner_.carried_blobs[key] = content.flatten();
  return owner_.accepts_deferred_uploads;
}

BlobStore& BlobTest::add_store(BlobStoreOptions options) {
  if (options.chunk_size == 0) options.chunk_size = kChunkSize;
  if (options.pack_size == 0) options.pack_size = kPackSize;
  options.find_carried_blob = [this](const BlobKey& key) -> std::optional<Bytes> {
    if (!namespace_.carried_blobs.contains(key)) return std::nullopt;
    return namespace_.carried_blobs.at(key);
  };
  return *stores_.emplace_back(
      BlobStore::create(fixture_.runtime, fixture_.store, std::move(options)));
}

std::unique_ptr<PartUploader> BlobTest::begin_upload(BlobStore& store) {
  return store.begin_upload(std::make_shared<FakePin>(namespace_), "events").value();
}

Task<Status> BlobTest::write_files(PartUploader& uploader, Files files, std::size_t piece_size) {
  for (auto& [path, content] : files) {
    CO_RETURN_IF_ERROR(uploader.begin_file(path));
    const Bytes bytes(std::move(content));
    for (std::size_t offset = 0; offset < bytes.size(); offset += piece_size) {
      CO_RETURN_IF_ERROR(co_await uploader.append_bytes(bytes.get_slice(offset, piece_size)));
    }
  }
  co_return Status();
}

Task<Result<UploadedPart>> BlobTest::finish_upload(PartUploader& uploader) {
  CO_ASSIGN_OR_RETURN(UploadedPart part, co_await uploader.finish());
  const auto& pin = dynamic_cast<const FakePin&>(*part.pin);
  EXPECT_TRUE(pin.has_blob(part.manifest_id.blob));
  for (const ManifestFile& file : part.manifest->files) {
    for (const Chunk& chunk : file.chunks) EXPECT_TRUE(pin.has_blob(chunk.location.blob));
  }
  co_return part;
}

Task<Result<UploadedPart>> BlobTest::upload_files(BlobStore& store, Files files,
                                                  std::size_t piece_size) {
  const std::unique_ptr<PartUploader> uploader = begin_upload(store);
  CO_RETURN_IF_ERROR(co_await write_files(*uploader, std::move(files), piece_size));
  co_return co_await finish_upload(*uploader);
}

UploadedPart BlobTest::insert_part(BlobStore& store, Files files) {
  UploadedPart part = fixture_.time.run(upload_files(store, std::move(files))).value();
  store.publish_part(part, namespace_.generation);
  part.pin.reset();
  return part;
}

std::vector<UploadedPart> BlobTest::upload_concurrently(std::vector<BlobStore*> stores,
                                                        const std::vector<Files>& parts) {
  std::vector<UploadedPart> uploaded(parts.size());
  const auto upload_part = [&](std::size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(uploaded[index],
                        co_await upload_files(*stores[index % stores.size()], parts[index]));
    co_return Status();
  };
  fixture_.time.run(run_in_parallel(fixture_.runtime, parts.size(), parts.size(), upload_part))
      .value();
  return uploaded;
}

Task<Result<std::string>> BlobTest::read_range(BlobStore& store, ManifestId id, std::string path,
                                               std::optional<ByteRange> range) {
  CO_ASSIGN_OR_RETURN(const auto manifest, co_await store.load_manifest(id));
  const ManifestFile* file = manifest->find_file(path);
  if (file == nullptr) co_return make_error(ErrorCode::invalid_argument, "no path={}", path);
  const auto source = store.read_file(manifest, file - manifest->files.data(),
                                      range.value_or(ByteRange{0, file->size}));
  CO_ASSIGN_OR_RETURN(const ByteChain content, co_await read_all(*source, kGiB));
  co_return std::string(content.flatten().get_view());
}

Result<std::string> BlobTest::read_file(BlobStore& store, const UploadedPart& part,
                                        std::string path, std::optional<ByteRange> range) {
  return fixture_.time.run(read_range(store, part.manifest_id, std::move(path), range));
}

void BlobTest::expect_stored_files(const UploadedPart& part, const Files& expected) {
  BlobStore& reader = add_store();
  EXPECT_EQ(part.manifest->files.size(), expected.size());
  std::uint64_t byte_count = 0;
  for (const auto& [path, content] : expected) {
    EXPECT_TRUE(read_file(reader, part, path) == content) << path;
    byte_count += content.size();
  }
  EXPECT_EQ(part.byte_count, byte_count);
}

std::uint64_t BlobTest::get_put_count() const {
  return get_counts().get_count(emulator::RequestKind::put);
}

std::uint64_t BlobTest::get_get_count() const {
  return get_counts().get_count(emulator::RequestKind::get);
}

}  // namespace blobpool::testing
