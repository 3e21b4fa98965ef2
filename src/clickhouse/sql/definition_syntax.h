#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

/// The structure of a `.sql` file, which defines a database, table, view or dictionary. Every
/// string is a view of that file's text.
///
/// ClickHouse starts a line for each clause, and escapes the line breaks in literals. A column or
/// literal that reads like a keyword therefore starts no clause.
struct DefinitionSyntax {
  struct Setting {
    std::string_view name;
    /// With its quotes.
    std::string_view value;
  };
  using Clause = std::vector<std::string_view>;

  /// Fails with `invalid_argument` if `statement` is no definition.
  static Result<DefinitionSyntax> parse(std::string_view statement);

  /// Returns the clause that starts with `keyword`, or no tokens.
  [[nodiscard]] Tokens find_clause(std::string_view keyword) const;
  [[nodiscard]] std::optional<std::string_view> find_setting(std::string_view name) const;

  /// What precedes the name, such as "ATTACH MATERIALIZED VIEW".
  std::string_view keywords;
  /// Without quotes. Empty unless the database is Atomic.
  std::string_view uuid;
  /// All that follows the name and the UUID.
  std::string_view body;
  /// The tokens of `body`, up to a view's query or a table function.
  std::vector<Clause> clauses;
  /// Without quotes. Empty if there is no ENGINE clause.
  std::string_view engine;
  std::vector<std::string_view> engine_arguments;
  /// Those of the engine, and not of a view's query or refresh schedule.
  std::vector<Setting> settings;
};

/// Returns the tokens of a definition without its comments and its SETTINGS clause, for comparison.
std::string extract_structure(std::string_view statement);

}  // namespace blobpool::clickhouse
