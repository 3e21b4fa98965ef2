#include "blobs/write/pack.h"

#include <absl/cleanup/cleanup.h>

#include "base/hashing.h"
#include "blobs/checksums.h"

namespace blobpool {
namespace {

constexpr Duration kRetryDelay = 100ms;

Task<Status> put_pack(BlobContext& context, BlobKey key, const Pack& pack) {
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
  CO_RETURN_IF_ERROR(co_await context.store.put_object(
      std::move(request), {RequestClass::upload, context.get_deadline(size), Hedging::late}));
  ++context.statistics.uploaded_blob_count;
  context.avoided_blobs.erase_value(key);
  co_return Status();
}

/// True if a large pack that has waited since `start_time` may only be queued behind others: one
/// has been stored within the timeout of the largest in progress. No queue exceeds the budget.
bool is_queue_advancing(const BlobContext& context, TimePoint start_time) {
  if (context.pending_pack_sizes.size() == 1 && context.large_pack_stored_at <= start_time)
    return false;
  const TimePoint now = context.runtime.get_time();
  return now < std::max(start_time, context.large_pack_stored_at) +
                   context.get_timeout(*context.pending_pack_sizes.rbegin()) &&
         now < start_time + context.get_timeout(context.budget.bulk_uploads);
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
                         std::function<bool()> is_needed) {
  replace_small_memory(context, pack);
  if (pack.get_size() <= kMaxSmallPackSize) co_return co_await put_pack(context, key, pack);

  const TimePoint start_time = context.runtime.get_time();
  const auto size_entry = context.pending_pack_sizes.insert(pack.get_size());
  const absl::Cleanup erase_size = [&] { context.pending_pack_sizes.erase(size_entry); };
  Status status = co_await put_pack(context, key, pack);
  while (has_error(status, ErrorCode::storage_unavailable) &&
         is_queue_advancing(context, start_time) && is_needed()) {
    co_await context.runtime.sleep_for(kRetryDelay);
    status = co_await put_pack(context, key, pack);
  }
  if (status) context.large_pack_stored_at = context.runtime.get_time();
  co_return status;
}

}  // namespace blobpool
