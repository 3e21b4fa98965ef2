#pragma once

#include "clickhouse/disk/part_name.h"

namespace blobpool::clickhouse {

/// What has made a part, according to the name under which ClickHouse prepares it.
enum class PartOrigin : std::uint8_t {
  unknown,
  insert,
  merge,
  mutation,
  /// An empty part, with which a statement removes the parts that it covers.
  covering,
  /// REPLACE PARTITION or ATTACH PARTITION FROM.
  replacement,
  move,
  attachment,
  /// These are only names of refs: see PartitionStatements. Recovery gives the first a block
  /// number.
  pending_addition,
  pending_cover,
};

struct StagingName {
  PartOrigin origin = PartOrigin::unknown;
  /// The rest of the name. Only a merged, mutated or covering part is published under it.
  std::string_view part_name;

  static StagingName parse(std::string_view name);

  /// Whether it takes the block numbers of existing parts.
  [[nodiscard]] bool is_derived() const {
    return origin == PartOrigin::merge || origin == PartOrigin::mutation ||
           origin == PartOrigin::covering;
  }
};

/// A pending ref is named like a staged insert or merge, which the recovery of every version
/// publishes. Its marker is a leading zero in the last number, which ClickHouse parses, but never
/// writes.
std::string add_pending_marker(std::string_view part_name);
/// Returns a `part_name` without the marker unchanged.
std::string remove_pending_marker(std::string_view part_name);

/// `tmp_mutation_N.txt`. The files of a table or a column can have the same prefix.
bool is_staged_mutation_name(std::string_view name);

}  // namespace blobpool::clickhouse
