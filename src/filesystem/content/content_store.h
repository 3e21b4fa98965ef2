#pragma once

#include "filesystem/content/read_cache.h"
#include "filesystem/content/spool.h"

namespace blobpool::filesystem {

/// The sources of extents.
struct ContentStore {
  /// See ReadCache::read_range().
  Task<Result<ByteChain>> read_extents(std::vector<Extent> extents, BlockWaiter waiter = nullptr);
  /// Returns up to `max_size` bytes from the start of a file.
  Task<FileResult<std::string>> read_text(const FileContent& content, std::uint64_t max_size);

  Spool spool;
  ReadCache cache;
};

}  // namespace blobpool::filesystem
