#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "blobpool/transaction.h"

namespace blobpool {

struct SnapshotInfo {
  std::string name;
  std::uint64_t table_count = 0;
  std::uint64_t part_count = 0;
  std::uint64_t byte_count = 0;
};

/// New part names, by a snapshot's table and part.
using PartRenames = std::map<std::string, std::map<std::string, std::string>>;

struct RestoreOptions {
  /// Empty for all tables of the snapshot. The error is `not_found` if the snapshot lacks it.
  std::string table;
  /// Restores `table`, or the snapshot's only table, under this name. The error is `conflict` if
  /// that would drop or replace a part of another table.
  std::string to_table;
  /// Selects the content of each part that is conflicted in the snapshot. See ReadOptions::origin.
  std::string origin;
  /// Reports what the restore would change, or its error, and changes nothing.
  bool is_dry_run = false;
  /// Tables of the snapshot that are not restored.
  std::set<std::string> excluded_tables;
  /// Tables of the snapshot that the caller has found to need no change. If the restore would
  /// change one, it fails with `overloaded`.
  std::set<std::string> unchanged_tables;
  /// Applied in the transaction that restores each table.
  PartRenames renames;
};

/// A part that gets other content counts as added and as dropped.
struct RestoredTable {
  std::string name;
  /// Its name in the snapshot.
  std::string source;
  std::uint64_t added_part_count = 0;
  std::uint64_t added_bytes = 0;
  std::uint64_t dropped_part_count = 0;
  std::uint64_t dropped_bytes = 0;
};

/// A dry run has no position.
struct RestoreResult : CommitResult {
  /// Those that change, sorted by name.
  std::vector<RestoredTable> tables;
  /// Those that are not restored because another member writes them, sorted by name.
  std::vector<std::string> skipped_tables;
  /// The request repeats an idempotency key, and the log no longer shows what it has changed.
  bool has_unknown_changes = false;
};

}  // namespace blobpool
