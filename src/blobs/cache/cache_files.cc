#include "blobs/cache/cache_files.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/scope/unique_fd.hpp>

#include "base/hashing.h"

namespace blobpool {
namespace {

namespace fs = std::filesystem;
using boost::scope::unique_fd;

std::error_code get_last_error() { return {errno, std::generic_category()}; }

unique_fd open_file(const fs::path& path, int flags) {
  return unique_fd(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

bool read_verified(int descriptor, std::uint64_t chunk_offset, const BlockRun& run,
                   std::span<char> output) {
  const auto offset = static_cast<off_t>(chunk_offset + run.get_range().offset);
  return ::pread(descriptor, output.data(), output.size(), offset) == std::ssize(output) &&
         run.verify_content({output.data(), output.size()});
}

// Another link belongs to a writer.
bool try_punch_hole(const fs::path& path, const CacheEntry& entry) {
  const unique_fd file = open_file(path, O_WRONLY);
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 1 &&
         ::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                     static_cast<off_t>(entry.offset), entry.size) == 0;
}

}  // namespace

CacheFileId compute_cache_file_id(std::span<const Chunk> chunks) {
  CacheFileId id = 0;
  for (const Chunk& chunk : chunks) id = compute_checksum(chunk.hash.get_view(), id);
  return id;
}

fs::path CacheFiles::get_path(CacheFileId id) const {
  const std::string name = fmt::format("{:016x}", id);
  return directory_ / name.substr(0, 2) / name;
}

std::vector<CacheRecord> CacheFiles::recover_records() const {
  std::vector<CacheRecord> records = index_.read_records();
  absl::flat_hash_map<std::string, CacheFileId> ids_by_path;
  for (const auto& [hash, entry] : records)
    ids_by_path.emplace(get_path(entry.file_id).native(), entry.file_id);
  absl::flat_hash_set<CacheFileId> existing_ids;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory_,
                                              fs::directory_options::skip_permission_denied, error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    if (const auto id = ids_by_path.find(entry->path().native()); id != ids_by_path.end()) {
      existing_ids.insert(id->second);
    } else if (entry.depth() > 0) {
      ::unlink(entry->path().c_str());
    }
  }
  std::erase_if(records,
                [&](const auto& record) { return !existing_ids.contains(record.entry.file_id); });
  index_.replace_records(records);
  return records;
}

bool CacheFiles::read_blocks(const CacheEntry& entry, const BlockRun& run,
                             std::span<char> output) const {
  return read_verified(open_file(get_path(entry.file_id), O_RDONLY).get(), entry.offset, run,
                       output);
}

// The record comes first, so that a crash leaves no bytes that an erasure would not find.
std::error_code CacheFiles::write_blocks(const CacheRecord& record, std::uint64_t chunk_offset,
                                         std::string_view content) const {
  const fs::path path = get_path(record.entry.file_id);
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  if (error) return error;
  if (!index_.append_records({&record, 1})) return get_last_error();
  errno = ENOSPC;  // The cause of a short write, which sets no errno.
  const unique_fd file = open_file(path, O_WRONLY | O_CREAT);
  const auto offset = static_cast<off_t>(record.entry.offset + chunk_offset);
  if (!file || ::pwrite(file.get(), content.data(), content.size(), offset) != std::ssize(content))
    return get_last_error();
  return {};
}

std::error_code CacheFiles::link_file(const std::string& source,
                                      std::span<const CacheRecord> records) const {
  const fs::path path = get_path(records.front().entry.file_id);
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  if (error) return error;
  if (!index_.append_records(records)) return get_last_error();
  ::unlink(path.c_str());
  fs::create_hard_link(source, path, error);
  return error;
}

void CacheFiles::remove_chunk(CacheRecord record, bool is_last_chunk) const {
  const fs::path path = get_path(record.entry.file_id);
  if (is_last_chunk || !try_punch_hole(path, record.entry)) ::unlink(path.c_str());
  record.entry.block_mask = 0;
  std::ignore = index_.append_records({&record, 1});
}

}  // namespace blobpool
