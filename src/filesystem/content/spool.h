#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "base/scratch_file.h"
#include "filesystem/content/file_content.h"
#include "filesystem/journal/journaled_map.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

class Spool;
using SpoolFileId = std::uint64_t;

/// An append-only file. It is removed after the last extent that names it.
class SpoolFile : public ScratchFile {
 public:
  SpoolFile(Spool& spool, SpoolFileId id);
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile();

  [[nodiscard]] SpoolFileId get_id() const { return id_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  ByteRange allocate_range(std::uint64_t length);

 private:
  Spool& spool_;
  SpoolFileId id_;
  std::uint64_t size_ = 0;
};

/// The share of the spool that one part or file uses.
struct SpoolAccount {
  std::uint64_t written_bytes = 0;
  /// Those of `written_bytes` that went to the disk.
  std::uint64_t disk_bytes = 0;
  std::weak_ptr<SpoolFile> file;
};

/// Keeps written bytes until their commit: the first of each part in memory, and so in the journal,
/// and the others in named files. A writer never waits for memory, so a stalled one delays no
/// other.
class Spool {
 public:
  Spool(Runtime& runtime, Journal& journal, std::shared_ptr<DiskQueue> disk,
        std::filesystem::path directory, std::uint64_t memory_limit)
      : runtime_(runtime),
        disk_(std::move(disk)),
        directory_(std::move(directory)),
        memory_(runtime, memory_limit),
        written_sizes_(journal, kSectionName) {}
  Spool(const Spool&) = delete;
  Spool& operator=(const Spool&) = delete;
  ~Spool();

  /// Fails if `directory` lacks bytes that the previous process has written.
  static Status check_saved_files(Journal& journal, const std::filesystem::path& directory);
  /// Releases the files of previous processes that no extent names.
  void release_unknown_files();
  /// Call it after a flush of the journal.
  void remove_released_files();
  /// Leaves the files to the next process.
  void keep_files() { are_files_kept_ = true; }

  Task<FileResult<Extent>> store_bytes(SpoolAccount& account, Bytes bytes);
  Task<Result<Bytes>> read_range(const SpoolFile& file, ByteRange range);

  [[nodiscard]] std::uint64_t get_memory_size() const { return memory_.get_used_units(); }
  [[nodiscard]] std::uint64_t get_disk_size() const { return disk_size_; }

 private:
  friend class SpoolFile;
  static constexpr std::string_view kSectionName = "spool_files";

  /// On a full disk, waits for the disk cache to yield its space.
  Task<IoResult<void>> write_range(const SpoolFile& file, std::uint64_t offset, Bytes bytes);

  Runtime& runtime_;
  std::shared_ptr<DiskQueue> disk_;
  std::filesystem::path directory_;
  Semaphore memory_;
  JournaledMap<SpoolFileId, std::uint64_t> written_sizes_;
  /// Those of the previous process that no extent has named yet.
  std::set<SpoolFileId> unclaimed_files_{std::from_range, written_sizes_ | std::views::keys};
  std::vector<std::filesystem::path> released_files_;
  bool are_files_kept_ = false;
  std::uint64_t disk_size_ = 0;
  /// For small files, which would otherwise hold a descriptor each.
  std::weak_ptr<SpoolFile> shared_file_;
};

}  // namespace blobpool::filesystem
