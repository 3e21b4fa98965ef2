#include "refs/runs/node_files.h"

#include <fstream>

#include "base/disk_space.h"
#include "base/hashing.h"
#include "format/envelope.h"

namespace blobpool {
namespace {

// Bounds the delay of a prefetch, which also fills the memory cache.
constexpr Duration kWriteTimeout = 5s;

std::optional<Bytes> read_object(const std::filesystem::path& path, const Hash& hash) {
  std::ifstream file(path, std::ios::binary);
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (!file || error) return std::nullopt;
  std::string object(size, '\0');
  file.read(object.data(), std::ssize(object));
  if (compute_hash(object) == hash) return Bytes(std::move(object));
  std::filesystem::remove(path, error);
  return std::nullopt;
}

bool write_object(const std::filesystem::path& path, const Bytes& object) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (measure_disk_space(path.parent_path()).is_nearly_full()) return false;
  return (std::ofstream(path, std::ios::binary) << object.get_view()).good();
}

std::set<Hash> retain_files(const std::filesystem::path& directory, const std::set<Hash>& hashes) {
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

}  // namespace

Task<std::optional<Bytes>> NodeFiles::read_payload(Hash hash) const {
  if (capacity == 0) co_return std::nullopt;
  const auto read = [path = directory / hash.to_hex(), hash] {
    return read_object(path, hash).and_then([](const Bytes& object) {
      const Result<Bytes> payload = open_envelope(ObjectType::node_pack, object);
      return payload ? std::optional(*payload) : std::nullopt;
    });
  };
  co_return (co_await disk->try_call(read, kCacheReadTimeout)).value_or(std::nullopt);
}

Task<> NodeFiles::write_payload(Hash hash, Bytes payload) const {
  const auto write = [path = directory / hash.to_hex(), payload] {
    return write_object(path, seal_envelope(ObjectType::node_pack, payload.get_view()));
  };
  co_await disk->try_call(write, kWriteTimeout);
}

Task<std::set<Hash>> NodeFiles::retain_objects(std::set<Hash> hashes) const {
  if (directory.empty()) co_return std::set<Hash>();
  auto retain = std::bind_front(retain_files, directory, std::move(hashes));
  co_return (co_await disk->try_call(std::move(retain), kWriteTimeout)).value_or(std::set<Hash>());
}

}  // namespace blobpool
