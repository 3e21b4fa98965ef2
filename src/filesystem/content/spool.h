#pragma once

#include <filesystem>
#include <memory>

#include "base/scratch_file.h"
#include "filesystem/content/file_content.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

/// An unlinked, append-only file. Its space is freed with the last extent that names it.
class SpoolFile : public ScratchFile {
 public:
  /// `total_size` counts the bytes of all spool files.
  SpoolFile(DiskQueue& disk, std::filesystem::path directory, std::uint64_t& total_size)
      : ScratchFile(disk, std::move(directory)), total_size_(total_size) {}
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile();

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  ByteRange allocate_range(std::uint64_t length);

 private:
  std::uint64_t& total_size_;
  std::uint64_t size_ = 0;
};

/// The share of the spool that one part or file uses.
struct SpoolAccount {
  std::uint64_t written_bytes = 0;
  /// Those of `written_bytes` that went to the disk.
  std::uint64_t disk_bytes = 0;
  std::weak_ptr<SpoolFile> file;
};

/// Keeps written bytes until their commit: in memory while that has room, and otherwise on disk. A
/// writer never waits for memory, so a stalled one delays no other.
class Spool {
 public:
  Spool(Runtime& runtime, std::shared_ptr<DiskQueue> disk, std::filesystem::path directory,
        std::uint64_t memory_limit)
      : runtime_(runtime),
        disk_(std::move(disk)),
        directory_(std::move(directory)),
        memory_limit_(memory_limit),
        memory_(runtime, memory_limit) {}

  Task<FileResult<Extent>> store_bytes(SpoolAccount& account, Bytes bytes);
  Task<Result<Bytes>> read_range(const SpoolFile& file, ByteRange range);

  [[nodiscard]] std::uint64_t get_memory_size() const { return memory_.get_used_units(); }
  [[nodiscard]] std::uint64_t get_disk_size() const { return disk_size_; }

 private:
  /// On a full disk, waits for the disk cache to yield its space.
  Task<IoResult<void>> write_range(const SpoolFile& file, std::uint64_t offset, Bytes bytes);

  Runtime& runtime_;
  std::shared_ptr<DiskQueue> disk_;
  std::filesystem::path directory_;
  std::uint64_t memory_limit_;
  Semaphore memory_;
  std::uint64_t disk_size_ = 0;
  /// For small files, which would otherwise hold a descriptor each.
  std::weak_ptr<SpoolFile> shared_file_;
};

}  // namespace blobpool::filesystem
