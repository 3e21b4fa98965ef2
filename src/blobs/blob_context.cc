#include "blobs/blob_context.h"

namespace blobpool {
namespace {

// Both sizes are measured in journal/pack-and-chunk-sizes.md. Content hashes depend on the first.
constexpr std::uint32_t kDefaultChunkSize = 4 * kMiB;
constexpr std::uint32_t kDefaultPackSize = 12 * kMiB;
constexpr std::uint64_t kMaxAvoidedBlobCount = 16'384;
// In bytes per second: about 1% of what one connection to Amazon S3 delivers.
constexpr double kMinTransferRate = kMiB;
// 23 parts of 44 KB, which take the member thread about a millisecond.
constexpr std::uint64_t kUploadQuantum = kMiB;
// 4 GB/s in small packs.
constexpr std::uint64_t kMaxLocalUploadCount = 80;

BlobStoreOptions apply_default_sizes(BlobStoreOptions options) {
  if (options.chunk_size == 0) options.chunk_size = kDefaultChunkSize;
  if (options.pack_size == 0) options.pack_size = kDefaultPackSize;
  return options;
}

}  // namespace

// Of 1,216 MiB, 576 MiB sustain 1.2 GB/s of uploads at 0.5 s per pack, and 192 MiB hold the
// read-ahead for more than 1 GB/s.
MemoryBudget::MemoryBudget(std::uint64_t memory_limit)
    : bulk_uploads(memory_limit / 19 * 9),
      small_uploads(memory_limit / 19),
      reads(memory_limit / 19 * 3),
      peer_reads(memory_limit / 19),
      disk_writes(memory_limit / 19),
      block_cache(memory_limit / 19 * 2),
      manifest_cache(memory_limit / 19),
      chunk_index(memory_limit / 19) {}

BlobContext::BlobContext(Runtime& owner, ObjectStore& object_store, BlobStoreOptions store_options)
    : runtime(owner),
      store(object_store),
      options(apply_default_sizes(std::move(store_options))),
      budget(options.memory_limit),
      bulk_upload_memory(runtime, budget.bulk_uploads, kUploadQuantum),
      small_upload_memory(runtime, budget.small_uploads, kUploadQuantum),
      read_memory(runtime, budget.reads),
      hashing_memory(runtime, budget.small_uploads),
      local_upload_slots(runtime, kMaxLocalUploadCount),
      avoided_blobs(kMaxAvoidedBlobCount) {}

Duration BlobContext::get_timeout(std::uint64_t byte_count) const {
  return options.request_timeout + from_seconds(static_cast<double>(byte_count) / kMinTransferRate);
}

TimePoint BlobContext::get_deadline(std::uint64_t byte_count) const {
  return runtime.get_time() + get_timeout(byte_count);
}

}  // namespace blobpool
