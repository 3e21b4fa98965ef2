#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/disk_queue.h"
#include "blobpool/bytes.h"
#include "blobpool/hash.h"

namespace blobpool {

/// Node packs on the local disk, named by their hashes. Nothing is synchronized to it: a read is
/// verified, so a failure of any kind is a cache miss, and so is a stalled disk.
struct NodeFiles {
  std::filesystem::path directory;
  /// Zero if there is no disk.
  std::uint64_t capacity = 0;
  std::shared_ptr<DiskQueue> disk;

  [[nodiscard]] Task<std::optional<Bytes>> read_payload(Hash hash) const;
  [[nodiscard]] Task<> write_payload(Hash hash, Bytes payload) const;
  /// Removes the other files, and returns those of `hashes` that have one.
  [[nodiscard]] Task<std::set<Hash>> retain_objects(std::set<Hash> hashes) const;
};

}  // namespace blobpool
