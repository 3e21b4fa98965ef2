#pragma once

#include <filesystem>
#include <memory>

#include "filesystem/content/file_content.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

/// An unlinked, append-only file. Its space is freed with the last extent that names it.
class SpoolFile {
 public:
  /// `total_size` counts the bytes of all spool files.
  SpoolFile(int descriptor, std::uint64_t& total_size)
      : descriptor_(descriptor), total_size_(total_size) {}
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  ByteRange allocate_range(std::uint64_t length);

 private:
  int descriptor_;
  std::uint64_t& total_size_;
  std::uint64_t size_ = 0;
};

/// The share of the spool that one part or file uses.
struct SpoolAccount {
  std::uint64_t written_bytes = 0;
  std::weak_ptr<SpoolFile> file;
};

/// Keeps written bytes until their commit: in memory while that has room, and otherwise on disk. A
/// writer never waits for memory, so a stalled one delays no other.
class Spool {
 public:
  Spool(Runtime& runtime, std::filesystem::path directory, std::uint64_t memory_limit)
      : runtime_(runtime),
        directory_(std::move(directory)),
        memory_limit_(memory_limit),
        memory_(runtime, memory_limit) {}

  Task<FileResult<Extent>> store_bytes(SpoolAccount& account, Bytes bytes);
  Task<Result<Bytes>> read_range(const SpoolFile& file, ByteRange range);

  [[nodiscard]] std::uint64_t get_memory_size() const { return memory_.get_used_units(); }
  [[nodiscard]] std::uint64_t get_disk_size() const { return disk_size_; }

 private:
  Task<FileResult<std::shared_ptr<SpoolFile>>> create_file();

  Runtime& runtime_;
  std::filesystem::path directory_;
  std::uint64_t memory_limit_;
  Semaphore memory_;
  std::uint64_t disk_size_ = 0;
  /// For small files, which would otherwise hold a descriptor each.
  std::weak_ptr<SpoolFile> shared_file_;
};

}  // namespace blobpool::filesystem
