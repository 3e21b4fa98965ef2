#pragma once

#include "base/computation.h"
#include "base/fair_semaphore.h"
#include "base/lru_cache.h"
#include "blobs/blob_store.h"
#include "blobs/read/blob_range.h"
#include "blobs/write/write_rate.h"

namespace blobpool {

/// Divides BlobStoreOptions::memory_limit, in bytes.
struct MemoryBudget {
  explicit MemoryBudget(std::uint64_t memory_limit);

  std::uint64_t bulk_uploads;
  /// For the first bytes of each upload, so that a small part never waits behind large ones.
  std::uint64_t small_uploads;
  std::uint64_t reads;
  /// For the blocks that the member loads for its cache group.
  std::uint64_t peer_reads;
  std::uint64_t disk_writes;
  std::uint64_t block_cache;
  std::uint64_t manifest_cache;
  std::uint64_t chunk_index;
};

/// The state that all components of one BlobStore share.
struct BlobContext {
  BlobContext(Runtime& owner, ObjectStore& object_store, BlobStoreOptions store_options);

  [[nodiscard]] Duration get_timeout(std::uint64_t byte_count) const;
  /// For an operation that begins now and transfers `byte_count` bytes.
  [[nodiscard]] TimePoint get_deadline(std::uint64_t byte_count = 0) const;

  template <typename Function>
  Task<std::invoke_result_t<Function>> run_computation(std::uint64_t byte_count,
                                                       Function function) {
    return blobpool::run_computation(runtime, byte_count, std::move(function));
  }

  /// As get_blob_range(), but also finds a blob that a head carries.
  template <typename Decode>
  auto read_blob_range(BlobKey blob, ByteRange range, Decode decode)
      -> std::invoke_result_t<Decode, Bytes> {
    const std::optional<Bytes> carried =
        options.find_carried_blob ? options.find_carried_blob(blob) : std::nullopt;
    if (carried && range.get_end() <= carried->size()) {
      runtime.record_probe("carried_blob_read");
      co_return co_await decode(carried->get_slice(range.offset, range.length));
    }
    auto result = co_await get_blob_range(store, blob, range,
                                          {RequestClass::read, get_deadline(range.length)}, decode);
    if (has_error(result, ErrorCode::not_found) || has_error(result, ErrorCode::corrupt)) {
      avoided_blobs.insert_value(blob, {}, 1);
    }
    co_return result;
  }

  Runtime& runtime;
  ObjectStore& store;
  /// With the default sizes filled in.
  BlobStoreOptions options;
  MemoryBudget budget;
  FairSemaphore bulk_upload_memory;
  FairSemaphore small_upload_memory;
  Semaphore read_memory;
  /// For the chunks of local files while they are hashed.
  Semaphore hashing_memory;
  /// Bounds the PUTs from local files, which no memory budget does.
  Semaphore local_upload_slots;
  /// Of all local chunks, and of those in parts with an expected size.
  WriteRate local_write_rate;
  WriteRate merge_write_rate;
  /// The part of `bulk_upload_memory` that PUTs in progress will release.
  std::uint64_t sending_bytes = 0;
  /// Both describe the uploads of packs above kMaxSmallPackSize.
  std::multiset<std::uint64_t> pending_pack_sizes;
  TimePoint large_pack_stored_at = TimePoint::min();
  /// Blobs that deduplication must not reuse: those that are being repacked, and those that a read
  /// found absent or damaged, so that inserting the same bytes again repairs the data.
  LruCache<BlobKey, std::monostate> avoided_blobs;
  /// The cache tags of written parts. No ref names one until its commit, with which its pin ends.
  std::vector<std::pair<CacheTag, std::weak_ptr<WritePin>>> staged_tags;
  BlobStatistics statistics;
};

}  // namespace blobpool
