#include "blobs/cache/cache_index.h"

#include <absl/container/linked_hash_map.h>
#include <fcntl.h>
#include <unistd.h>

#include <boost/scope/unique_fd.hpp>
#include <fstream>

namespace blobpool {

// A full disk ends a write at a page boundary, which then splits no record.
static_assert(4 * kKiB % sizeof(CacheRecord) == 0);
static_assert(std::has_unique_object_representations_v<CacheRecord>);

std::vector<CacheRecord> CacheIndex::read_records() const {
  absl::linked_hash_map<Hash, CacheEntry> entries;
  std::ifstream file(path_, std::ios::binary);
  for (CacheRecord record; file.read(reinterpret_cast<char*>(&record), sizeof(record));) {
    auto& [hash, entry] = record;
    const auto previous = entries.find(hash);
    if (previous != entries.end() && previous->second.has_location_of(entry)) {
      if (entry.block_mask != 0) entry.block_mask |= previous->second.block_mask;
      entries.erase(previous);
    }
    if (entry.block_mask != 0 && entry.size > 0) entries[hash] = entry;
  }
  std::vector<CacheRecord> records;
  for (const auto& [hash, entry] : entries) records.push_back({hash, entry});
  return records;
}

bool CacheIndex::append_records(std::span<const CacheRecord> records) const {
  errno = ENOSPC;  // The cause of a short write, which sets no errno.
  const boost::scope::unique_fd file(
      ::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return file && ::write(file.get(), records.data(), records.size_bytes()) ==
                     static_cast<ssize_t>(records.size_bytes());
}

void CacheIndex::replace_records(std::span<const CacheRecord> records) const {
  const std::string new_path = path_.native() + ".new";
  ::unlink(new_path.c_str());
  if (std::error_code error; CacheIndex(new_path).append_records(records))
    std::filesystem::rename(new_path, path_, error);
}

}  // namespace blobpool
