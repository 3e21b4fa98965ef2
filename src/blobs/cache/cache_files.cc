#include "blobs/cache/cache_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <boost/scope/unique_fd.hpp>
#include <map>
#include <ranges>

namespace blobpool {
namespace {

using TagBytes = std::array<char, sizeof(CacheTag)>;

constexpr char kBlockPresent = 1;
constexpr std::uint64_t kStatBlockSize = 512;  // The unit of st_blocks.

std::unexpected<std::error_code> get_last_error() {
  return std::unexpected(std::error_code(errno, std::generic_category()));
}

bool read_exactly(int descriptor, std::span<char> output, std::uint64_t offset) {
  return ::pread(descriptor, output.data(), output.size(), static_cast<off_t>(offset)) ==
         std::ssize(output);
}

bool write_exactly(int descriptor, std::string_view content, std::uint64_t offset) {
  errno = ENOSPC;  // The cause of a short write, which sets no errno.
  return ::pwrite(descriptor, content.data(), content.size(), static_cast<off_t>(offset)) ==
         std::ssize(content);
}

std::uint64_t get_marker_offset(const BlockRun& run) {
  return std::uint64_t{run.chunk->size} + run.first_block;
}

}  // namespace

std::filesystem::path CacheFiles::get_path(const Hash& hash) const {
  const std::string name = hash.to_hex();
  return directory_ / name.substr(0, 2) / name;
}

std::vector<CacheFiles::FileUsage> CacheFiles::list_files() const {
  namespace fs = std::filesystem;
  std::multimap<std::time_t, FileUsage> files;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory_,
                                              fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    const std::optional<Hash> hash = Hash::parse_hex(entry->path().filename().native());
    struct stat status{};
    const boost::scope::unique_fd file(::open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!hash || ::fstat(file.get(), &status) != 0) continue;
    // A wrong tag belongs to no ref, so it only causes an eviction.
    TagBytes tag{};
    read_exactly(file.get(), tag, status.st_size - tag.size());
    files.emplace(status.st_mtime, FileUsage{*hash, status.st_blocks * kStatBlockSize,
                                             std::bit_cast<CacheTag>(tag)});
  }
  return files | std::views::values | std::ranges::to<std::vector>();
}

bool CacheFiles::read_blocks(const BlockRun& run, std::span<char> output) const {
  const boost::scope::unique_fd file(
      ::open(get_path(run.chunk->hash).c_str(), O_RDONLY | O_CLOEXEC));
  std::string markers(run.block_count, '\0');
  return file && read_exactly(file.get(), markers, get_marker_offset(run)) &&
         markers == std::string(run.block_count, kBlockPresent) &&
         read_exactly(file.get(), output, run.get_range().offset) &&
         run.verify_content({output.data(), output.size()});
}

std::expected<std::uint64_t, std::error_code> CacheFiles::write_blocks(const BlockRun& run,
                                                                       std::string_view content,
                                                                       CacheTag tag) const {
  const std::filesystem::path path = get_path(run.chunk->hash);
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return std::unexpected(error);
  const boost::scope::unique_fd file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const std::string markers(run.block_count, kBlockPresent);
  const auto tag_bytes = std::bit_cast<TagBytes>(tag);
  const std::uint64_t tag_offset =
      std::uint64_t{run.chunk->size} + get_block_count(run.chunk->size);
  struct stat status{};
  if (!file || !write_exactly(file.get(), std::string_view(tag_bytes), tag_offset) ||
      !write_exactly(file.get(), content, run.get_range().offset) ||
      !write_exactly(file.get(), markers, get_marker_offset(run)) ||
      ::fstat(file.get(), &status) != 0) {
    return get_last_error();
  }
  return status.st_blocks * kStatBlockSize;
}

void CacheFiles::remove_file(const Hash& hash) const { ::unlink(get_path(hash).c_str()); }

}  // namespace blobpool
