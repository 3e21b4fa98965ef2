#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "clickhouse/sql/definition_syntax.h"

namespace blobpool::clickhouse {

/// The writable disk, and the storage policy that consists of it.
inline constexpr std::string_view kPoolDiskName = "blobpool";
/// The disk of the local databases' definitions, and its directory in that of kPoolDiskName.
inline constexpr std::string_view kLocalDiskName = "blobpool_local";
/// Starts the names of the read-only disks of followed tables.
inline constexpr std::string_view kViewDiskPrefix = "blobpool_view_";

enum class Placement : std::uint8_t {
  /// Durable, followed, promoted and restored whole.
  pool,
  /// Its rows or its connections belong to one server. No other server gets it.
  local,
  /// It cannot be created. One that exists keeps opening on its writer, and is treated as local.
  refused,
};

enum class TableKind : std::uint8_t {
  database,
  merge_tree,
  /// Its engine keeps the rows in files of the table's directory, and not in parts.
  file_table,
  /// Its engine stores no rows on the server.
  dataless_table,
  view,
  dictionary,
  other,
};

struct Classification {
  Placement placement = Placement::pool;
  TableKind kind = TableKind::other;
  /// Empty if the definition has none.
  std::string uuid;
  /// Why the placement is not `pool`, such as "it has disk='default'".
  std::string reason;
};

/// Decides the placement of the database or table that a `.sql` file defines. It refuses whatever
/// it does not know, malformed text included.
Classification classify_definition(std::string_view statement);
Classification classify_definition(const DefinitionSyntax& syntax);

/// Whether `syntax` defines a database whose tables' definitions are in ClickHouse's memory, or on
/// a disk outside the mount. The mount could then neither refuse nor list a materialized view.
bool bypasses_mount(const DefinitionSyntax& syntax);

}  // namespace blobpool::clickhouse
