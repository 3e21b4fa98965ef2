#pragma once

#include <string>
#include <string_view>

#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {

/// Whether a table of `kind` has rows, which a follower reads from a read-only disk.
constexpr bool has_view_disk(TableKind kind) {
  return kind == TableKind::merge_tree || kind == TableKind::file_table;
}

/// What this server has under the name of a materialized view's source.
enum class SourceKind : std::uint8_t {
  /// Nothing.
  absent,
  /// A table of its own, whose inserts the view would fail.
  local,
  /// That table, which refuses inserts.
  read_only,
  /// That table, which accepts or forwards inserts.
  writable,
};

/// Returns the kind of the followed table that the `.sql` file `statement` defines.
SourceKind classify_followed_source(std::string_view statement);

/// A writer's table, view or dictionary, as a follower defines it.
///
/// - A table with rows is on a read-only disk.
/// - A materialized view reads the writer's target table, and has no refresh schedule. Its query
///   only names the source, on which ClickHouse checks each reader's grants.
/// - ClickHouse runs that view for any table of the source's name, and it would fail the inserts.
///   So it cannot be defined while this server has its own table of that name.
class Definition {
 public:
  /// Parses a `.sql` file of `database`. Fails with `unsupported` unless its placement is the
  /// pool, and with `invalid_argument` if `statement` is no definition.
  static Result<Definition> parse(std::string_view statement, std::string_view database,
                                  SourceKind source_kind);

  [[nodiscard]] TableKind get_kind() const { return kind_; }

  /// Returns the statement that adds the table to ClickHouse. Only a table with rows uses `disk`.
  [[nodiscard]] std::string format_statement(const TableName& name, std::string_view uuid,
                                             std::string_view disk) const;

  friend bool operator==(const Definition&, const Definition&) = default;

 private:
  Definition(TableKind kind, std::string_view keywords, std::string clauses)
      : kind_(kind), keywords_(keywords), clauses_(std::move(clauses)) {}

  TableKind kind_;
  std::string keywords_;
  /// All that follows the UUID.
  std::string clauses_;
  /// The offset in `clauses_` of the disk's name.
  std::size_t disk_offset_ = 0;
};

}  // namespace blobpool::clickhouse
