#pragma once

#include <boost/scope/unique_fd.hpp>
#include <expected>
#include <filesystem>
#include <mutex>
#include <system_error>

#include "base/disk_queue.h"
#include "blobpool/bytes.h"

namespace blobpool {

template <typename T>
using IoResult = std::expected<T, std::error_code>;

/// A temporary file, which the first write creates. Thread-safe.
class BlockingScratchFile {
 public:
  /// An empty `directory` selects the system's temporary directory. Without a `name`, the file is
  /// unlinked.
  explicit BlockingScratchFile(std::filesystem::path directory = {}, std::string name = {})
      : directory_(std::move(directory)), name_(std::move(name)) {}

  IoResult<void> write_bytes(std::uint64_t offset, const ByteChain& content);
  IoResult<Bytes> read_bytes(ByteRange range);

 private:
  IoResult<int> open_file();

  std::mutex mutex_;
  std::filesystem::path directory_;
  std::string name_;
  boost::scope::unique_fd file_;
};

/// A BlockingScratchFile whose calls run on a DiskQueue. Calls may overlap.
///
/// The file has a name until it is closed. A killed process frees its unlinked files one by one
/// before it exits, and each waits for the disk, which would delay the restart.
class ScratchFile {
 public:
  /// `disk` must outlive the file.
  ScratchFile(DiskQueue& disk, const std::filesystem::path& directory);
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  /// Starts to unlink the files that killed processes have left in `directory`. An open file
  /// remains usable.
  static void remove_orphaned_files(DiskQueue& disk, std::filesystem::path directory);

  /// Both fail with EIO after `timeout`.
  Task<IoResult<void>> write_bytes(std::uint64_t offset, ByteChain content,
                                   Duration timeout = Duration::max()) const;
  Task<IoResult<Bytes>> read_bytes(ByteRange range, Duration timeout = Duration::max()) const;

 private:
  DiskQueue& disk_;
  /// Shared with the pending calls.
  std::shared_ptr<BlockingScratchFile> file_;
};

}  // namespace blobpool
