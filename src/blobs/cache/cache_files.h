#pragma once

#include <filesystem>
#include <span>
#include <system_error>
#include <vector>

#include "blobs/cache/cache_tag.h"
#include "blobs/checksums.h"

namespace blobpool {

/// The files of the disk cache. Every call blocks on the disk. Thread-safe.
///
/// Each chunk has one sparse file, named by its hash. Blocks lie at their offsets in the chunk, and
/// after the chunk's end follows one byte per block, which is 1 once the block is written, and
/// then the tag. Nothing is synchronized to the disk: every read is verified, so damage is a cache
/// miss.
class CacheFiles {
 public:
  struct FileUsage {
    Hash hash;
    std::uint64_t allocated_bytes = 0;
    CacheTag tag = 0;
  };

  explicit CacheFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Least recently written first.
  [[nodiscard]] std::vector<FileUsage> list_files() const;
  /// Returns false unless it has filled `output` with the verified content of `run`.
  [[nodiscard]] bool read_blocks(const BlockRun& run, std::span<char> output) const;
  /// Returns the bytes that the file then occupies.
  [[nodiscard]] std::expected<std::uint64_t, std::error_code> write_blocks(const BlockRun& run,
                                                                           std::string_view content,
                                                                           CacheTag tag) const;
  void remove_file(const Hash& hash) const;

 private:
  [[nodiscard]] std::filesystem::path get_path(const Hash& hash) const;

  std::filesystem::path directory_;
};

}  // namespace blobpool
