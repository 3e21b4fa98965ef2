#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "clickhouse/sql/sql.h"
#include "http/url.h"

namespace blobpool::sql_endpoint {

using clickhouse::TableName;

inline constexpr std::string_view kConsistencySetting = "select_sequential_consistency";

enum class StatementKind : std::uint8_t {
  /// Runs on any server whose tables are current.
  query,
  /// Concerns only the server that receives it, or is not recognized.
  local,
  /// Reads the definition of `tables`, of which a follower has only a substitute.
  description,
  /// Changes `tables`.
  write,
  /// Changes the database of `tables`, and all its tables.
  database_write,
  /// Creates `tables`.
  creation,
};

/// What the routing needs to know of a statement.
struct Statement {
  StatementKind kind = StatementKind::local;
  /// A name without a database is in the current one, and a name without a table is a database.
  std::vector<TableName> tables;
  /// The tables that a creation names, the most binding one first.
  std::vector<TableName> dependencies;
  /// A materialized view must be on the writer of its dependencies.
  bool is_materialized_view = false;
  bool is_insert = false;
  /// A local statement that every server must run.
  bool is_broadcast = false;
  /// It must see every statement that was acknowledged before it.
  bool is_consistent = false;
  /// The values of kConsistencySetting, as views of the text.
  std::vector<std::string_view> consistency_values;

  /// Whether a second execution is harmless.
  [[nodiscard]] bool is_repeatable() const {
    return kind == StatementKind::query || kind == StatementKind::description;
  }
};

/// `text` may be only the start of the statement. `parameters` are those of the request, and give
/// the values of {name:Identifier}. Fails with `invalid_argument` for a statement whose effect
/// would depend on the server that receives it. It leaves every syntax error to ClickHouse.
Result<Statement> parse_statement(std::string_view text, const http::QueryParameters& parameters);

}  // namespace blobpool::sql_endpoint
