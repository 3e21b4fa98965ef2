#pragma once

#include <vector>

#include "blobs/cache/cache_tag.h"
#include "blobs/checksums.h"

namespace blobpool {

/// Whole blocks that are adjacent in one blob, so that one GET fetches them.
struct Extent {
  BlobKey blob;
  ByteRange blob_range;
  std::vector<BlockRun> runs;
  /// The bytes that the caller asked for, from the start of the extent.
  ByteRange requested_range;
  CacheTag tag = 0;
  /// All chunks of the file. `runs` point into them.
  std::span<const Chunk> file_chunks;
  /// False if the caller has a memory cache of its own.
  bool fills_memory_cache = true;
};

/// Divides a range of a file into extents. Copying it is cheap. `file` must outlive the plan and
/// its extents.
class ReadPlan {
 public:
  ReadPlan(const ManifestFile& file, ByteRange range, CacheTag tag);

  [[nodiscard]] bool is_finished() const { return remaining_bytes_ == 0; }
  /// Returns the next extent. It ends with the block in which it reaches `target_size` requested
  /// bytes, or earlier if the next chunk is stored elsewhere.
  Extent take_extent(std::uint64_t target_size);

 private:
  void skip_bytes(std::uint64_t byte_count);

  std::span<const Chunk> file_chunks_;
  std::span<const Chunk> chunks_;
  /// Inside `chunks_.front()`.
  std::uint64_t offset_ = 0;
  std::uint64_t remaining_bytes_;
  CacheTag tag_;
};

}  // namespace blobpool
