// tables and select-writer.

#include <fmt/ranges.h>

#include <memory>

#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

// Outlasts the lease of another writer that is dead.
constexpr Duration kSelectionRetryTimeout = 5min;

std::string format_state(const api::CatalogTableDocument& table) {
  std::vector<std::string> states;
  if (table.is_ambiguous) states.emplace_back("ambiguous");
  for (const api::TableMoveDocument& move : table.pending_moves)
    states.push_back(fmt::format("moving from {} to {}", fmt::join(move.from, ","), move.to));
  return states.empty() ? "writable" : fmt::to_string(fmt::join(states, "; "));
}

Task<CommandStatus> print_catalog(const CommandContext& context, const api::Client& client,
                                  std::string table_pattern) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await client.list_catalog(std::move(table_pattern)));
  std::vector<std::vector<std::string>> rows = {{"TABLE", "WRITER", "KIND", "EPOCH", "STATE"}};
  for (const api::CatalogTableDocument& table : catalog.tables) {
    rows.push_back({table.name, fmt::to_string(fmt::join(table.writers, ",")), table.kind,
                    fmt::to_string(table.epoch), format_state(table)});
  }
  context.print_result(json::value_from(catalog), format_table(rows));
  co_return Status();
}

Task<CommandStatus> select_writer(const CommandContext& context, const api::Client& client,
                                  std::string table) {
  CO_ASSIGN_OR_RETURN(const auto selection, co_await client.select_writer(std::move(table)));
  std::string text = fmt::format("{} now writes {}\n", escape_name(selection.writer),
                                 escape_name(selection.table));
  if (selection.needs_clickhouse_start) text += "start or restart ClickHouse to write the table\n";
  context.print_result(json::value_from(selection), text);
  co_return Status();
}

}  // namespace

void add_catalog_commands(CommandLine& command_line) {
  const auto table = std::make_shared<std::string>();
  add_client_command(command_line, command_line.get_root(), "tables",
                     "List the writer of each table of the pool",
                     [table](const CommandContext& context, const api::Client& client) {
                       return print_catalog(context, client, *table);
                     })
      .add_option("--table", *table, "Only the matching tables")
      ->type_name("GLOB");
  add_client_command(
      command_line, command_line.get_root(), "select-writer",
      "Make the member at --server the writer of an ambiguous table",
      [table](const CommandContext& context, const api::Client& client) {
        return select_writer(context, client, *table);
      },
      kSelectionRetryTimeout)
      .add_option("table", *table, "A table that `blobpool tables` shows as ambiguous")
      ->required();
}

}  // namespace blobpool::cli
