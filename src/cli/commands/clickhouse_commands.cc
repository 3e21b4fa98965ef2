// clickhouse-config and clickhouse-status.

#include "api/clickhouse_documents.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

Task<CommandStatus> print_configuration(const CommandContext& context, const api::Client& client) {
  const api::Request request{.segments = {"v1", "clickhouse", "config"}};
  CO_ASSIGN_OR_RETURN(const auto document,
                      co_await client.fetch_document<api::ClickHouseConfigDocument>(request));
  context.print_result(json::value_from(document), document.config);
  co_return Status();
}

Task<CommandStatus> print_agent_status(const CommandContext& context, const api::Client& client) {
  const api::Request request{.segments = {"v1", "clickhouse", "status"}};
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await client.fetch_document<api::ClickHouseStatusDocument>(request));
  std::string text =
      fmt::format("ClickHouse is {}; {} tables are followed, {} with pending changes\n",
                  status.is_connected ? "connected" : "not connected", status.table_count,
                  status.pending_table_count);
  std::vector<std::vector<std::string>> rows = {{"TABLE", "ERROR"}};
  if (!status.error.empty()) rows.push_back({"*", status.error});
  for (const auto& [table, error] : status.table_errors) rows.push_back({table, error});
  if (rows.size() > 1) text += format_table(rows);
  context.print_result(json::value_from(status), text);
  co_return Status();
}

}  // namespace

void add_clickhouse_commands(CommandLine& command_line) {
  add_client_command(command_line, command_line.get_root(), "clickhouse-config",
                     "Print the config.d and users.d file of the ClickHouse beside a member",
                     print_configuration);
  add_client_command(command_line, command_line.get_root(), "clickhouse-status",
                     "Show whether that ClickHouse has the followed tables", print_agent_status);
}

}  // namespace blobpool::cli
