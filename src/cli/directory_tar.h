#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

#include "api/tar_writer.h"
#include "blobpool/bytes.h"

namespace blobpool::cli {

struct LocalFile {
  std::filesystem::path location;
  /// The path inside the part.
  std::string path;
  std::uint64_t size = 0;
};

/// Returns the regular files under `directory`, sorted by path. Follows symbolic links.
Result<std::vector<LocalFile>> list_local_files(const std::filesystem::path& directory);

/// Streams local files as a tar. Its reads block the calling thread.
class DirectoryTar : public ByteSource {
 public:
  /// `observe_progress` receives the count of file bytes read so far.
  DirectoryTar(std::vector<LocalFile> files, std::function<void(std::uint64_t)> observe_progress)
      : files_(std::move(files)), observe_progress_(std::move(observe_progress)) {}

  Task<Result<Bytes>> read_next() override;

  /// The local error that ended the stream, if any. The HTTP client reports only its consequence.
  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  Status append_next_block();

  std::vector<LocalFile> files_;
  std::function<void(std::uint64_t)> observe_progress_;
  api::TarWriter writer_;
  std::size_t file_index_ = 0;
  std::ifstream input_;
  std::uint64_t file_offset_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool is_finished_ = false;
  Status status_;
};

}  // namespace blobpool::cli
