#include "refs/runs/node_files.h"

#include <fstream>

#include "base/hashing.h"

namespace blobpool {

std::optional<Bytes> NodeFiles::read_object(const Hash& hash) const {
  const std::filesystem::path path = directory / hash.to_hex();
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return std::nullopt;
  std::string object(size, '\0');
  std::ifstream(path, std::ios::binary).read(object.data(), std::ssize(object));
  if (compute_hash(object) == hash) return Bytes(std::move(object));
  std::filesystem::remove(path, error);
  return std::nullopt;
}

void NodeFiles::write_object(const Hash& hash, const Bytes& object) const {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  std::ofstream(directory / hash.to_hex(), std::ios::binary) << object.get_view();
}

std::set<Hash> NodeFiles::retain_objects(const std::set<Hash>& hashes) const {
  std::set<Hash> retained;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::optional<Hash> hash = Hash::parse_hex(entry->path().filename().native());
    if (hash && hashes.contains(*hash)) {
      retained.insert(*hash);
    } else if (hash) {
      std::filesystem::remove(entry->path(), error);
    }
  }
  return retained;
}

}  // namespace blobpool
