#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "emulator/bucket.h"
#include "format/head.h"
#include "format/log.h"
#include "format/pool.h"

namespace blobpool::bench {

/// As in the target pool: 100 million blobs in 2.7 million parts.
inline constexpr std::uint64_t kBlobsPerPart = 37;
/// The namespace that is the origin of every synthetic part. No process mounts it.
inline constexpr NamespaceId kLoaderId{1};

/// A part whose content follows from its index.
struct SyntheticPart {
  std::uint64_t index = 0;
  Generation generation = 0;
  /// Of the transaction that put it.
  Sequence sequence = 0;
};

/// Writes a pool's objects straight into a bucket. Manifests, heads and logs are real. A part's
/// other blobs, of one chunk each, are placeholders. Thread-safe.
class SyntheticPool {
 public:
  SyntheticPool(emulator::Bucket& bucket, std::string prefix)
      : bucket_(bucket), prefix_(std::move(prefix) + '/') {}

  /// Stores the blobs of parts of one generation, and returns their refs.
  std::vector<NamedRef> store_parts(std::span<const SyntheticPart> parts) const;
  /// Stores blobs that no manifest names.
  void store_orphans(Generation generation, std::uint64_t count) const;
  static NamedRef make_ref(const SyntheticPart& part);
  /// Stores `content` under logs/.
  [[nodiscard]] LogObject store_log_object(NamespaceId id, ContentKey key,
                                           const Bytes& content) const;

  /// Returns false if the object's ETag is not `if_match`.
  bool store_object(const std::string& key, const Bytes& content,
                    std::optional<std::string> if_match = std::nullopt) const;
  [[nodiscard]] std::shared_ptr<const emulator::StoredObject> find_object(
      std::string_view key) const {
    return bucket_.find_object(prefix_ + std::string(key));
  }

 private:
  void store_placeholders(Generation generation,
                          std::span<const emulator::Placeholder> blobs) const;

  emulator::Bucket& bucket_;
  std::string prefix_;
};

struct PoolShape {
  std::uint64_t part_count = 0;
  std::uint64_t orphan_count = 0;
  /// Each has a ref to every part, and follows the loader.
  std::uint64_t reader_count = 0;

  /// Of a generation's 10,000 parts, a tenth survives merges.
  [[nodiscard]] static SyntheticPart get_part(std::uint64_t index) {
    return {index, 1 + (index / kPartsPerGeneration), 1 + index};
  }
  static constexpr std::uint64_t kPartsPerGeneration = 1000;
};

/// Fills an empty prefix, with the members "loader" and "reader-N" released.
void generate_pool(const SyntheticPool& pool, const PoolConfig& config, const PoolShape& shape);

}  // namespace blobpool::bench
