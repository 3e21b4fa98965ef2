#pragma once

#include "blobs/blob_context.h"
#include "blobs/cache/block_cache.h"
#include "blobs/cache/disk_cache.h"
#include "blobs/read/read_plan.h"
#include "blobs/sharing/shared_loader.h"

namespace blobpool {

/// Loads verified extents from the memory cache, the disk cache, a peer or the bucket, and fills
/// the caches. Each function returns only the extent's requested bytes.
class ExtentLoader {
 public:
  ExtentLoader(BlobContext& context, BlockCache& blocks, DiskCache& disk,
               SharedLoader& shared_loader)
      : context_(context), blocks_(blocks), disk_(disk), shared_loader_(shared_loader) {}

  /// Thread-safe.
  std::optional<ByteChain> find_in_memory(const Extent& extent);
  bool is_on_disk(const Extent& extent) { return disk_.may_have_blocks(extent.runs); }
  /// The manifest of `extent` must outlive the call.
  Task<Result<ByteChain>> load_extent(Extent extent);
  /// Returns the whole chunk, if each of its blocks is in one of the caches.
  Task<std::optional<ByteChain>> find_cached_chunk(Chunk chunk, CacheTag tag);

 private:
  Task<Result<Bytes>> download_extent(const Extent& extent);
  /// Requests each run separately, because each chunk has its own owner.
  Task<Result<Bytes>> fetch_from_group(const Extent& extent);

  BlobContext& context_;
  BlockCache& blocks_;
  DiskCache& disk_;
  SharedLoader& shared_loader_;
};

}  // namespace blobpool
