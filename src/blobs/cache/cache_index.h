#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "blobs/cache/cache_tag.h"
#include "blobs/checksums.h"

namespace blobpool {

using CacheFileId = std::uint64_t;

/// The location of a chunk in the disk cache.
struct CacheEntry {
  CacheFileId file_id = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  /// One bit for each block that has been written.
  std::uint32_t block_mask = 0;
  CacheTag tag = 0;

  [[nodiscard]] bool has_location_of(const CacheEntry& other) const {
    return file_id == other.file_id && offset == other.offset;
  }
};

struct CacheRecord {
  Hash chunk_hash;
  CacheEntry entry;
};

/// The log from which a restart recovers the disk cache's entries. A record adds the blocks of its
/// mask, or removes its chunk if that is zero. A damaged record only causes misses. Every call
/// blocks on the disk. Thread-safe.
class CacheIndex {
 public:
  explicit CacheIndex(std::filesystem::path path) : path_(std::move(path)) {}

  /// Returns one record for each chunk, least recently written first.
  [[nodiscard]] std::vector<CacheRecord> read_records() const;
  /// Sets errno if it returns false.
  [[nodiscard]] bool append_records(std::span<const CacheRecord> records) const;
  void replace_records(std::span<const CacheRecord> records) const;

 private:
  std::filesystem::path path_;
};

}  // namespace blobpool
