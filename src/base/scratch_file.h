#pragma once

#include <expected>
#include <filesystem>
#include <system_error>

#include "base/disk_queue.h"
#include "blobpool/bytes.h"

namespace blobpool {

/// An unlinked temporary file, which the first write creates. Calls may overlap.
class ScratchFile {
 public:
  template <typename T>
  using IoResult = std::expected<T, std::error_code>;

  /// `disk` must outlive the file.
  ScratchFile(DiskQueue& disk, std::filesystem::path directory);
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  /// Both fail with EIO after `timeout`.
  Task<IoResult<void>> write_bytes(std::uint64_t offset, ByteChain content,
                                   Duration timeout = Duration::max()) const;
  Task<IoResult<Bytes>> read_bytes(ByteRange range, Duration timeout = Duration::max()) const;

 private:
  class Descriptor;

  DiskQueue& disk_;
  /// Shared with the pending calls.
  std::shared_ptr<Descriptor> descriptor_;
};

}  // namespace blobpool
