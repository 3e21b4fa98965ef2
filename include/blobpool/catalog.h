#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace blobpool {

enum class TableKind : std::uint8_t {
  /// Any member may become a further writer, by putting a part.
  shared,
  /// No further member becomes a writer, as for a ClickHouse table in the pool.
  exclusive,
  /// Each writer has its own table of this name, whose rows are not in the pool. Even a member that
  /// has handed all tables over may claim it.
  local,
};

struct TableClaim {
  std::string table;
  TableKind kind = TableKind::shared;
  /// A table of this member that is being renamed to `table`. Its followers then get `table` too,
  /// and a failback returns it.
  std::string renamed_table;
};

struct TableMove {
  std::vector<std::string> old_writers;
  /// It is among the table's writers, but cannot write yet.
  std::string new_writer;
};

/// A name in the pool's catalog. It stays for some minutes after the table's last part is dropped.
struct CatalogTable {
  std::string name;
  TableKind kind = TableKind::shared;
  std::vector<std::string> writers;
  /// Increases with every change of this record.
  std::uint64_t epoch = 0;
  std::vector<TableMove> pending_moves;
  /// An upgrade has found that members disagree about its parts, or its writer was dropped and
  /// created again. No member writes it until Member::select_writer().
  bool is_ambiguous = false;
};

}  // namespace blobpool
