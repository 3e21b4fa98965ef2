#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "filesystem/content/file_content.h"
#include "filesystem/content/written_file.h"
#include "filesystem/journal/journaled_map.h"
#include "filesystem/types.h"

namespace blobpool::filesystem {

class Spool;
using SpoolFileId = std::uint64_t;

/// A WrittenFile in the journal. It is removed after the last extent and upload that name it.
class SpoolFile {
 public:
  SpoolFile(Spool& spool, SpoolFileId id);
  SpoolFile(const SpoolFile&) = delete;
  SpoolFile& operator=(const SpoolFile&) = delete;
  ~SpoolFile();

  [[nodiscard]] SpoolFileId get_id() const { return id_; }
  [[nodiscard]] const std::shared_ptr<WrittenFile>& get_file() const { return file_; }
  /// Later writes go to another file, because this one may become a cache file.
  void seal_file() { is_sealed_ = true; }
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }

 private:
  Spool& spool_;
  SpoolFileId id_;
  std::shared_ptr<WrittenFile> file_;
  bool is_sealed_ = file_->get_size() > 0;
};

/// Keeps written bytes until their commit: small files in memory, and so in the journal, and each
/// other in a named file. A writer never waits for memory, so a stalled one delays no other.
class Spool {
 public:
  Spool(Runtime& runtime, Journal& journal, std::shared_ptr<DiskQueue> disk,
        std::filesystem::path directory, std::uint64_t memory_limit)
      : runtime_(runtime),
        disk_(std::move(disk)),
        directory_(std::move(directory)),
        memory_(runtime, memory_limit),
        written_sizes_(journal, kSectionName),
        segments_(journal, "spool_checksums") {}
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

  /// Stores the bytes of a write to `content`, for FileContent::apply_write().
  Task<FileResult<StoredWrite>> store_write(std::shared_ptr<const FileContent> content,
                                            std::uint64_t offset, Bytes bytes);

  [[nodiscard]] std::uint64_t get_memory_size() const { return memory_.get_used_units(); }
  [[nodiscard]] std::uint64_t get_disk_size() const { return disk_size_; }

 private:
  friend class SpoolFile;
  static constexpr std::string_view kSectionName = "spool_files";

  struct ReleasedFile {
    std::string path;
    /// An upload may still read it.
    std::weak_ptr<WrittenFile> file;
  };

  [[nodiscard]] std::vector<WrittenFile::Segment> list_segments(SpoolFileId id) const;
  void erase_records(SpoolFileId id);
  std::optional<StoredWrite> try_store_in_memory(const Bytes& bytes);

  Runtime& runtime_;
  std::shared_ptr<DiskQueue> disk_;
  std::filesystem::path directory_;
  Semaphore memory_;
  JournaledMap<SpoolFileId, std::uint64_t> written_sizes_;
  /// By file and offset.
  JournaledMap<std::pair<SpoolFileId, std::uint64_t>, WrittenFile::Segment> segments_;
  /// Those of the previous process that no extent has named yet.
  std::set<SpoolFileId> unclaimed_files_{std::from_range, written_sizes_ | std::views::keys};
  std::vector<ReleasedFile> released_files_;
  bool are_files_kept_ = false;
  std::uint64_t disk_size_ = 0;
};

}  // namespace blobpool::filesystem
