#pragma once

#include <filesystem>
#include <span>
#include <system_error>
#include <vector>

#include "blobs/cache/cache_index.h"

namespace blobpool {

/// Returns the id of the cache file that is the concatenation of `chunks`.
CacheFileId compute_cache_file_id(std::span<const Chunk> chunks);

/// The files of the disk cache. Every call blocks on the disk. Thread-safe.
///
/// A cache file is a sparse copy of one file of a part, and CacheIndex records which chunks it has.
/// Nothing is synchronized to the disk: every read is verified, so damage is a cache miss.
class CacheFiles {
 public:
  explicit CacheFiles(std::filesystem::path directory)
      : directory_(std::move(directory)), index_(directory_ / "index") {}

  [[nodiscard]] const CacheIndex& get_index() const { return index_; }
  /// Returns the records whose file exists, oldest first, and removes the files without a record.
  [[nodiscard]] std::vector<CacheRecord> recover_records() const;

  /// Returns false unless it has filled `output` with the verified content of `run`.
  [[nodiscard]] bool read_blocks(const CacheEntry& entry, const BlockRun& run,
                                 std::span<char> output) const;
  [[nodiscard]] std::error_code write_blocks(const CacheRecord& record, std::uint64_t chunk_offset,
                                             std::string_view content) const;
  /// Makes `source`, which consists of the chunks of `records`, their cache file.
  [[nodiscard]] std::error_code link_file(const std::string& source,
                                          std::span<const CacheRecord> records) const;
  /// Frees the space of a chunk. That removes its whole file if `is_last_chunk`, or if the file is
  /// in use outside the cache.
  void remove_chunk(CacheRecord record, bool is_last_chunk) const;

 private:
  [[nodiscard]] std::filesystem::path get_path(CacheFileId id) const;

  std::filesystem::path directory_;
  CacheIndex index_;
};

}  // namespace blobpool
