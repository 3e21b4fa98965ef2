#include "cli/directory_tar.h"

#include <algorithm>
#include <cerrno>

#include "base/errors.h"

namespace blobpool::cli {
namespace {

// Large enough to amortize a system call, small enough to stay in the L2 cache.
constexpr std::uint64_t kBlockSize = 512 * kKiB;

}  // namespace

Result<std::vector<LocalFile>> list_local_files(const std::filesystem::path& directory) {
  std::vector<LocalFile> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           directory, std::filesystem::directory_options::follow_directory_symlink)) {
    if (entry.is_directory()) continue;
    if (!entry.is_regular_file()) {
      return make_error(ErrorCode::invalid_argument, "{:?} is not a regular file or a directory",
                        entry.path().string());
    }
    files.push_back({.location = entry.path(),
                     .path = entry.path().lexically_relative(directory).string(),
                     .size = entry.file_size()});
  }
  std::ranges::sort(files, {}, &LocalFile::path);
  return files;
}

Task<Result<Bytes>> DirectoryTar::read_next() {
  while (status_ && !is_finished_ && writer_.get_output_size() < kBlockSize) {
    status_ = append_next_block();
  }
  CO_RETURN_IF_ERROR(status_);
  observe_progress_(read_bytes_);
  co_return writer_.take_output().flatten();
}

Status DirectoryTar::append_next_block() {
  if (file_index_ == files_.size()) {
    writer_.finish();
    is_finished_ = true;
    return {};
  }
  const LocalFile& file = files_[file_index_];
  if (!input_.is_open()) {
    input_.open(file.location, std::ios::binary);
    if (!input_) {
      return make_error(ErrorCode::invalid_argument, "cannot open {:?}: {}", file.location.string(),
                        std::generic_category().message(errno));
    }
    writer_.begin_file(file.path, file.size);
    file_offset_ = 0;
  }
  const MutableBuffer block(std::min(kBlockSize, file.size - file_offset_));
  input_.read(block.data(), static_cast<std::streamsize>(block.size()));
  file_offset_ += block.size();
  const bool is_file_complete = file_offset_ == file.size;
  if (!input_ || (is_file_complete && input_.peek() != std::ifstream::traits_type::eof())) {
    return make_error(ErrorCode::invalid_argument,
                      "{:?} is unreadable or no longer has size={} bytes", file.location.string(),
                      file.size);
  }
  writer_.append_bytes(block.share_range(0, block.size()));
  read_bytes_ += block.size();
  if (is_file_complete) {
    input_.close();
    ++file_index_;
  }
  return {};
}

}  // namespace blobpool::cli
