#pragma once

#include "blobs/cache/block_cache.h"
#include "blobs/cache/disk_cache.h"
#include "blobs/write/chunk_content.h"

namespace blobpool {

/// Remembers the content of one part's new chunks, and adds it to the caches.
class WrittenChunks {
 public:
  WrittenChunks(BlockCache& blocks, DiskCache& disk) : blocks_(blocks), disk_(disk) {}

  /// `chunk` may be filled in later.
  void add_chunk(std::shared_ptr<const Chunk> chunk, const ChunkContent& content);
  Task<> fill_caches(const Manifest& manifest);

 private:
  BlockCache& blocks_;
  DiskCache& disk_;
  std::vector<std::pair<std::shared_ptr<const Chunk>, ChunkContent>> chunks_;
};

}  // namespace blobpool
