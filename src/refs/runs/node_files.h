#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "blobpool/bytes.h"
#include "blobpool/hash.h"

namespace blobpool {

/// Node packs on the local disk, named by their hashes. Every call blocks on the disk. Nothing is
/// synchronized to it: a read is verified, so a failure of any kind is a cache miss. Thread-safe.
struct NodeFiles {
  std::filesystem::path directory;
  /// Zero if there is no disk.
  std::uint64_t capacity = 0;

  [[nodiscard]] std::optional<Bytes> read_object(const Hash& hash) const;
  void write_object(const Hash& hash, const Bytes& object) const;
  /// Removes the other files, and returns those of `hashes` that have one.
  [[nodiscard]] std::set<Hash> retain_objects(const std::set<Hash>& hashes) const;
};

}  // namespace blobpool
