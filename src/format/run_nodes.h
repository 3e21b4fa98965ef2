#pragma once

#include <span>

#include "format/log.h"

// The two kinds of node of a RefRun.

namespace blobpool {

struct RefRecord {
  /// Without a table, so that a snapshot can share the run.
  NamedRef named;
  /// 1 adds the ref, and -1 removes it.
  int weight = 1;
};

Bytes encode_leaf(std::span<const RefRecord> records);
/// The puts precede the drops. With `part`, returns only its records.
Result<std::vector<RefRecord>> decode_leaf(const Bytes& node,
                                           std::optional<std::string_view> part = {});

struct RunIndex {
  struct Leaf {
    std::string last_part;
    std::uint32_t extent_index = 0;
    /// Within the extent.
    std::uint32_t offset = 0;
    std::uint32_t length = 0;
    /// 16 bits of the hash of each record's part, so that an insert rarely reads a leaf.
    Bytes fingerprints;

    [[nodiscard]] bool may_have_part(std::string_view part) const;
  };

  std::vector<Leaf> leaves;

  /// The leaves from the one that would hold `part`.
  [[nodiscard]] std::span<const Leaf> get_leaves_from(std::string_view part) const;
};

Bytes make_fingerprints(std::span<const RefRecord> records);

Bytes encode_run_index(const RunIndex& index);
Result<RunIndex> decode_run_index(const Bytes& node, const RefRun& run);

}  // namespace blobpool
