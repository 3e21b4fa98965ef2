#include "clickhouse/agent/mutation_statements.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/errors.h"
#include "clickhouse/agent/catalog.h"
#include "clickhouse/agent/running_queries.h"

namespace blobpool::clickhouse {
namespace {

// The formatted statement is empty if ClickHouse has truncated its text.
constexpr std::string_view kStatementListing =
    "SELECT hex(query_id), hex(current_database), hex(ifNull(formatQuerySingleLineOrNull(query), "
    "'')) FROM system.processes WHERE query_kind IN ('Alter', 'Delete', 'ParallelWithQuery') AND "
    "NOT {} FORMAT TSV";

// While the table {1}.{2} has an unfinished mutation, selects an empty name, and the tables that
// can have forwarded that mutation.
constexpr std::string_view kForwardingTableListing =
    "SELECT hex(database), hex(name) FROM (SELECT '' AS database, '' AS name UNION ALL SELECT "
    "database, name FROM system.tables WHERE {0} AND engine IN ('Alias', 'MaterializedView')) "
    "WHERE (SELECT count() FROM system.mutations WHERE database = {1} AND table = {2} AND NOT "
    "is_done) > 0 FORMAT TSV";

constexpr auto kPartitionVerbs =
    std::to_array<std::string_view>({"ATTACH", "DETACH", "DROP", "MOVE", "REPLACE"});

/// Whether `token` is a bracketed command of an ALTER that adds or removes parts. It waits for no
/// mutation, and the new writer completes it once it has begun, so its cancellation would be false.
bool is_partition_command(std::string_view token) {
  const std::vector<std::string_view> words = split_lexemes(token);
  return words.size() > 2 && words[0] == "(" && std::ranges::contains(kPartitionVerbs, words[1]) &&
         (words[2] == "PARTITION" || words[2] == "PART");
}

/// Whether `tokens`, which follow the table's name, start with only such commands.
bool has_only_partition_commands(Tokens tokens) {
  while (tokens.size() > 2 && is_partition_command(tokens[0]) && tokens[1] == ",")
    tokens = tokens.subspan(2);
  return !tokens.empty() && is_partition_command(tokens[0]);
}

/// Returns the tables that the formatted `statement` may mutate, or one empty name if they are
/// unknown.
std::vector<TableName> parse_mutated_tables(std::string_view statement,
                                            const std::string& database) {
  const auto tokens = split_tokens(statement).value_or(std::vector<std::string_view>());
  if (tokens.empty()) return {TableName()};
  std::vector<TableName> names;
  for (Tokens rest = tokens; rest.size() > 2; rest = rest.subspan(1)) {
    const std::string_view keywords = get_text(rest.first(2));
    if (keywords != "ALTER TABLE" && keywords != "DELETE FROM") continue;
    const bool is_qualified = rest.size() > 4 && rest[3] == ".";
    if (has_only_partition_commands(rest.subspan(is_qualified ? 5 : 3))) continue;
    names.push_back({is_qualified ? parse_identifier(rest[2]) : database,
                     parse_identifier(rest[is_qualified ? 4 : 2])});
  }
  return names;
}

}  // namespace

Task<Status> cancel_mutation_statements(Connection& connection, TableName name) {
  CO_ASSIGN_OR_RETURN(const std::string output,
                      co_await connection.run_statement(
                          fmt::format(kStatementListing, format_own_statement_condition(""))));
  CO_ASSIGN_OR_RETURN(const auto statements, (parse_rows<HexField, HexField, HexField>(output)));
  if (statements.empty()) co_return Status();
  // Unlike the other statements, this one can exceed max_concurrent_queries.
  const Result<std::string> listing = co_await connection.run_statement(
      fmt::format(kForwardingTableListing, kAtomicDatabaseCondition, quote_string(name.database),
                  quote_string(name.table)));
  CO_ASSIGN_OR_RETURN(const auto forwarding_tables,
                      (parse_rows<HexField, HexField>(listing.value_or(""))));
  std::set<TableName> names{std::move(name)};
  for (const auto& [database, table] : forwarding_tables)
    names.emplace(database.value, table.value);
  std::set<std::string> query_ids;
  for (const auto& [id, database, statement] : statements) {
    if (!listing ||
        std::ranges::any_of(parse_mutated_tables(statement.value, database.value),
                            [&](const TableName& table) { return names.contains(table); }))
      query_ids.insert(id.value);
  }
  if (query_ids.empty()) co_return Status();
  co_return co_await kill_queries(connection, std::move(query_ids));
}

}  // namespace blobpool::clickhouse
