#include "gc/index/index_store.h"

#include "base/buffer_pool.h"
#include "base/hashing.h"
#include "format/proto_conversion.h"
#include "store/verified_read.h"

namespace blobpool::gc {
namespace {

Error make_scratch_error(std::error_code error) {
  return {ErrorCode::internal, "cannot use a temporary file (see TMPDIR): " + error.message()};
}

}  // namespace

Task<> IndexStore::release_memory() {
  constexpr std::uint64_t kMinProcessedSize = 8 * kMiB;
  if (std::exchange(processed_size_, 0) >= kMinProcessedSize)
    co_await job_.offload(release_free_memory);
}

Task<Result<ContentKey>> IndexStore::write_object(Bytes content) {
  const Hash hash = co_await job_.offload([&] { return compute_hash(content.get_view()); });
  if (!write_generation_) co_return co_await write_scratch_object(hash, content);
  const ContentKey key{*write_generation_, hash};
  CO_RETURN_IF_ERROR(co_await job_.send_request([&](RequestOptions options) {
    return job_.get_pool().get_store().put_object({make_index_key(key), content, hash}, options);
  }));
  co_return key;
}

Task<Result<ContentKey>> IndexStore::write_scratch_object(Hash hash, Bytes content) {
  const ByteRange range{scratch_size_, content.size()};
  scratch_size_ = range.get_end();
  CO_RETURN_IF_ERROR(co_await job_.offload([&] {
    return scratch_file_.write_bytes(range.offset, content).transform_error(make_scratch_error);
  }));
  const ContentKey key{0, hash};
  scratch_objects_[key] = range;
  co_return key;
}

Task<Result<Bytes>> IndexStore::read_object(ContentKey key) {
  if (const auto scratch = scratch_objects_.find(key); scratch != scratch_objects_.end()) {
    processed_size_ += scratch->second.length;
    co_return co_await job_.offload([this, range = scratch->second] {
      return scratch_file_.read_bytes(range).transform_error(make_scratch_error);
    });
  }
  const std::string object_key = make_index_key(key);
  Result<Bytes> content = co_await job_.send_request([&](RequestOptions options) {
    return get_by_hash(job_.get_runtime(), job_.get_pool().get_store(), object_key, key.hash,
                       options);
  });
  if (has_error(content, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::not_found, "key={} is missing", object_key);
  }
  if (content) processed_size_ += content->size();
  co_return content;
}

Task<Result<IndexRoot>> IndexStore::read_index_root(const proto::PublishedIndex& index) {
  if (!index.has_root()) co_return IndexRoot();
  CO_ASSIGN_OR_RETURN(const auto message,
                      co_await read_message<proto::IndexRoot>(
                          ObjectType::index_root, blobpool::read_message(index.root())));
  co_return blobpool::read_message(message);
}

}  // namespace blobpool::gc
