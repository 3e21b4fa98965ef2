// clickhouse-config, clickhouse-status, clickhouse-upgrade and convert-sql.

#include <absl/strings/str_join.h>

#include <fstream>
#include <iostream>

#include "api/clickhouse_documents.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "clickhouse/database_upgrade.h"
#include "clickhouse/sql/schema_conversion.h"
#include "clickhouse/system_logs.h"

namespace blobpool::cli {
namespace {

constexpr std::string_view kDefaultConfigurationPath = "/etc/clickhouse-server/config.xml";

/// Returns the logs that the generated file keeps on the local disk, and warns about the others.
Result<std::string> list_local_logs(const std::string& path) {
  const Result<clickhouse::SystemLogs> logs = clickhouse::read_system_logs(path);
  // The command can run on a machine without ClickHouse.
  if (!logs && path == kDefaultConfigurationPath) {
    write_output(stderr, fmt::format("blobpool: warning: ClickHouse will store its system logs in "
                                     "the pool; use --clickhouse-config: {}\n",
                                     logs.error().message));
    return "";
  }
  RETURN_IF_ERROR(logs);
  if (!logs->custom.empty()) {
    write_output(stderr, fmt::format("blobpool: warning: ClickHouse will store {} in the pool, "
                                     "unless the engine has SETTINGS storage_policy = 'default'\n",
                                     absl::StrJoin(logs->custom, ", ")));
  }
  return absl::StrJoin(logs->configurable, ",");
}

Task<CommandStatus> print_configuration(const CommandContext& context, const api::Client& client,
                                        std::string path) {
  CO_ASSIGN_OR_RETURN(const std::string logs, list_local_logs(path));
  const api::Request request{.segments = {"v1", "clickhouse", "config"},
                             .query = {{"system_logs", logs}}};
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

struct UpgradeArguments {
  std::string mount_directory;
  std::string clickhouse_path = "/var/lib/clickhouse";
};

CommandStatus upgrade_databases(const CommandContext& context, const UpgradeArguments& arguments) {
  ASSIGN_OR_RETURN(
      const clickhouse::DatabaseUpgrade upgrade,
      clickhouse::upgrade_local_databases(arguments.mount_directory, arguments.clickhouse_path));
  std::vector<std::vector<std::string>> rows = {{"DATABASE", "RESULT"}};
  for (const std::string& database : upgrade.upgraded_databases)
    rows.push_back({database, "upgraded"});
  for (const auto& [database, error] : upgrade.errors) rows.push_back({database, error});
  context.print_result({{"upgraded_databases", json::value_from(upgrade.upgraded_databases)},
                        {"errors", json::value_from(upgrade.errors)}},
                       rows.size() > 1 ? format_table(rows) : "No database needs an upgrade.\n");
  if (upgrade.errors.empty()) return {};
  return make_reported_error(ErrorCode::conflict, fmt::format("database_count={} are not upgraded",
                                                              upgrade.errors.size()));
}

void add_upgrade_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& command = command_line.add_command(
      "clickhouse-upgrade", "Move a stopped ClickHouse's local definitions into its mount",
      [arguments](const CommandContext& context) -> Task<CommandStatus> {
        co_return upgrade_databases(context, *arguments);
      });
  command.add_option("--mount", arguments->mount_directory, "The running member's mount")
      ->type_name("DIRECTORY")
      ->required();
  command
      .add_option("--clickhouse-path", arguments->clickhouse_path,
                  "The <path> of ClickHouse's configuration")
      ->type_name("DIRECTORY")
      ->capture_default_str();
}

struct ConversionArguments {
  std::string path;
  bool omits_deduplication = false;
};

CommandStatus convert_sql(const CommandContext& context, const ConversionArguments& arguments) {
  std::ifstream file(arguments.path);
  std::istream& input = arguments.path.empty() ? std::cin : file;
  if (!input) return make_error(ErrorCode::not_found, "cannot read file={:?}", arguments.path);
  const std::string script(std::istreambuf_iterator<char>(input), {});
  ASSIGN_OR_RETURN(const clickhouse::ConvertedScript converted,
                   clickhouse::convert_script(script, !arguments.omits_deduplication));
  for (const std::string& warning : converted.warnings)
    write_output(stderr, fmt::format("blobpool: warning: {}\n", warning));
  context.print_result(
      {{"sql", converted.text}, {"warnings", json::value_from(converted.warnings)}},
      converted.text);
  return {};
}

void add_conversion_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ConversionArguments>();
  CLI::App& command = command_line.add_command(
      "convert-sql", "Rewrite a replicated cluster's SQL script for a pool",
      [arguments](const CommandContext& context) -> Task<CommandStatus> {
        co_return convert_sql(context, *arguments);
      });
  command.add_option("FILE", arguments->path, "The script (default: the standard input)")
      ->check(CLI::ExistingFile.description(""));
  command.add_flag("--no-deduplication", arguments->omits_deduplication,
                   "Do not keep the insert deduplication of replicated tables");
}

}  // namespace

void add_clickhouse_commands(CommandLine& command_line) {
  const auto path = std::make_shared<std::string>(kDefaultConfigurationPath);
  add_client_command(command_line, command_line.get_root(), "clickhouse-config",
                     "Print the config.d and users.d file of the ClickHouse beside a member",
                     [path](const CommandContext& context, const api::Client& client) {
                       return print_configuration(context, client, *path);
                     })
      .add_option("--clickhouse-config", *path,
                  "ClickHouse's config.xml, which names its system logs")
      ->type_name("FILE")
      ->capture_default_str();
  add_client_command(command_line, command_line.get_root(), "clickhouse-status",
                     "Show whether that ClickHouse has the followed tables", print_agent_status);
  add_upgrade_command(command_line);
  add_conversion_command(command_line);
}

}  // namespace blobpool::cli
