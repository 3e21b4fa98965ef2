#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "blobpool/result.h"
#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool::filesystem {

/// ClickHouse's writable disk, relative to the mount: its own tables, and all its metadata.
inline constexpr std::string_view kClickHouseDisk = ".clickhouse";
/// Its read-only disk, which holds only aliases.
inline constexpr std::string_view kClickHouseFollowedDisk = ".clickhouse-followed";

/// The definition of a table or database whose UUID starts with this is never committed.
inline constexpr std::string_view kLocalUuidPrefix = "b10b9001-";

/// What has happened to a table, view or dictionary other than through this mount: by replication,
/// a restore or a promotion. The first change of each table after the start has all of its parts.
struct ClickHouseTableChange {
  /// Neither is escaped.
  std::string database;
  std::string table;
  /// The rest of the definition is the current one. Both strings are empty if it is dropped.
  std::string uuid;
  /// The `.sql` file: `ATTACH TABLE _ UUID '<uuid>' ...`.
  std::string statement;
  /// This member writes the table, so the `.sql` file is in ClickHouse's metadata directory.
  bool is_own = false;
  bool is_detached = false;
  /// One of the four fields above has changed. Unless `is_own`, the table is now paused.
  bool is_definition_changed = false;
  /// The entries of the table's directory that have appeared and disappeared.
  std::vector<std::string> added_entries;
  std::vector<std::string> dropped_entries;
};

/// What the schema agent needs of a mount. Thread-safe. Calls fail once the mount has stopped.
class ClickHouseCatalog {
 public:
  virtual ~ClickHouseCatalog() = default;

  /// Returns one entry for each table that has changed since the previous call, and waits up to
  /// `timeout` for the first.
  virtual Task<Result<std::vector<ClickHouseTableChange>>> read_changes(Duration timeout) = 0;

  /// While a table is paused, its directory stays as the transaction that changed the definition
  /// left it. The call has no effect if read_changes() has a newer definition to return.
  virtual Task<Status> resume_table(std::string database, std::string table) = 0;

  /// Returns a new local UUID, under which the followed disk has the directory of table `uuid`.
  virtual Task<Result<std::string>> create_alias(std::string uuid) = 0;
  virtual Task<Status> remove_alias(std::string alias) = 0;

  /// A dropped part is not listed, but its path still resolves, and its blobs are pinned. This ends
  /// that for the parts that were dropped over `min_age` ago. Call it regularly.
  virtual Task<Status> release_dropped_parts(Duration min_age) = 0;
};

}  // namespace blobpool::filesystem
