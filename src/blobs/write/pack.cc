#include "blobs/write/pack.h"

#include <absl/cleanup/cleanup.h>

#include "base/hashing.h"
#include "blobs/checksums.h"

namespace blobpool {
namespace {

Task<Result<WallTime>> put_pack(BlobContext& context, BlobKey key, const Pack& pack,
                                Hedging hedging) {
  const std::uint64_t size = pack.get_size();
  const std::uint64_t memory_size = pack.prefix.empty() ? size : pack.memory.get_units();
  context.sending_bytes += memory_size;
  const absl::Cleanup end_sending = [&] { context.sending_bytes -= memory_size; };
  PutRequest request{.key = make_blob_key(key)};
  if (pack.prefix.empty()) {
    request.body = pack.content;
  } else {
    const auto contents = std::make_shared<std::vector<ChunkContent>>(pack.prefix);
    contents->push_back({pack.content});
    request.streamed_body = {size, [contents] { return make_content_stream(*contents); }};
  }
  if (size <= kMaxSmallPackSize) {
    request.body_hash = key.hash;
  } else {
    request.body_crc32c = pack.crc32c;
  }
  CO_ASSIGN_OR_RETURN(
      const PutReply reply,
      co_await context.store.put_object(
          std::move(request), {RequestClass::upload, context.get_deadline(size), hedging}));
  ++context.statistics.uploaded_blob_count;
  context.avoided_blobs.erase_value(key);
  co_return reply.store_date.date;
}

Task<> run_upload(BlobContext& context, BlobKey key, Pack pack, std::weak_ptr<PackUpload> upload,
                  Future<Status> result, Future<Status> first_result, Hedging hedging) {
  Result<WallTime> date = co_await put_pack(context, key, pack, hedging);
  for (Backoff backoff = make_recovery_backoff(context.runtime);
       !date && date.error().is_transient();) {
    first_result.set_value(std::unexpected(date.error()));
    co_await backoff.wait();
    if (upload.expired()) break;
    date = co_await put_pack(context, key, pack, Hedging::late);
  }
  if (const auto pending = upload.lock()) pending->stored_date = date.value_or({});
  const Status status = date.transform([](WallTime) {});
  result.set_value(status);
  first_result.set_value(status);
}

/// Charges a shared pack to the bulk memory if that has room. The small memory alone would hold
/// the PUTs of only 9,000 parts a second.
void replace_small_memory(BlobContext& context, Pack& pack) {
  if (pack.get_size() <= pack.memory.get_units() + kMaxSmallPackSize) return;
  auto memory =
      context.bulk_upload_memory.try_acquire({}, pack.get_size() - pack.memory.get_units());
  if (!memory) return;
  pack.memory.merge(*std::move(memory));
  pack.small_memory = {};
}

}  // namespace

std::uint32_t Pack::append_pack(Pack other) {
  const std::uint32_t offset = get_size();
  crc32c = concatenate_crc32c(crc32c, other.crc32c, other.get_size());
  if (!other.prefix.empty()) {
    prefix_size = offset + other.prefix_size;
    if (!content.empty()) prefix.push_back({std::exchange(content, {})});
    prefix.append_range(other.prefix);
  }
  content.append(other.content);
  entry_hashes.append_range(other.entry_hashes);
  memory.merge(std::move(other.memory));
  small_memory.merge(std::move(other.small_memory));
  return offset;
}

Task<Status> Pack::load_content() {
  prefix.push_back({content});
  const std::shared_ptr<ByteSource> stream = make_content_stream(std::exchange(prefix, {}));
  CO_ASSIGN_OR_RETURN(content, co_await read_all(*stream, get_size()));
  prefix_size = 0;
  co_return Status();
}

Hash Pack::compute_key_hash() const {
  BLOBPOOL_ASSERT(!needs_loading());
  if (get_size() <= kMaxSmallPackSize) return compute_hash(content);
  Hasher hasher;
  for (const Hash& entry_hash : entry_hashes) hasher.update(entry_hash.get_view());
  Hash hash = hasher.finish();
  // Without the inversion, a small pack whose bytes are this list of hashes would get the same key.
  for (unsigned char& byte : hash.bytes) byte = ~byte;
  return hash;
}

Status pin_new_blob(WritePin& pin, const BlobKey& key) {
  RETURN_IF_ERROR(pin.check_lease());
  if (pin.add_blob(key, key.generation)) return {};
  return make_error(ErrorCode::unproven, "generation={} of a new blob is too old", key.generation);
}

Task<Status> upload_pack(BlobContext& context, BlobKey key, Pack pack,
                         std::vector<std::shared_ptr<WritePin>> pins, Hedging hedging) {
  Runtime& runtime = context.runtime;
  const std::uint64_t size = pack.get_size();
  const auto upload = std::make_shared<PackUpload>(
      key, size, runtime.get_time(), context.get_deadline(size), Future<Status>(runtime), hedging);
  for (const auto& pin : pins) pin->add_upload(upload);
  const Future<Status> first_result(runtime);
  replace_small_memory(context, pack);
  runtime.spawn(
      run_upload(context, key, std::move(pack), upload, upload->result, first_result, hedging));

  const WritePin& pin = *pins.front();
  const std::optional<Duration> delay = pin.get_commit_delay(size);
  // On a failing store the upload queues behind others, and so would the caller's later commits.
  if (delay && !co_await first_result.wait(upload->start_time + *delay) &&
      pin.get_commit_delay(size) && context.store.get_last_unhealthy_time() < upload->start_time) {
    co_return Status();
  }
  co_await first_result.wait();
  co_return first_result.get_value();
}

}  // namespace blobpool
