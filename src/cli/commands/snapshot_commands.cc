// snapshot create, ls, restore and delete.

#include <memory>

#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

struct SnapshotArguments {
  std::string name;
  std::string table;
};

struct SnapshotAction {
  std::string command_name;
  std::string description;
  std::string past_tense_verb;
  std::string method;
  /// The path's segments after the snapshot's name.
  std::vector<std::string> suffix;
};

Task<Status> list_snapshots(const CommandContext& context, const api::Client& client) {
  CO_ASSIGN_OR_RETURN(const auto list, co_await client.fetch_document<api::SnapshotListDocument>(
                                           {.segments = {"v1", "snapshots"}}));
  std::vector<std::vector<std::string>> rows = {{"SNAPSHOT", "TABLES", "PARTS", "SIZE"}};
  for (const api::SnapshotDocument& snapshot : list.snapshots) {
    rows.push_back({snapshot.name, fmt::to_string(snapshot.table_count),
                    fmt::to_string(snapshot.part_count), format_size(snapshot.bytes)});
  }
  context.print_result(json::value_from(list), format_table(rows));
  co_return Status();
}

Task<Status> apply_action(const CommandContext& context, const api::Client& client,
                          SnapshotAction action, SnapshotArguments arguments) {
  api::Request request{.method = action.method,
                       .segments = {"v1", "snapshots", arguments.name},
                       .query = {{"table", arguments.table}}};
  request.segments.append_range(action.suffix);
  CO_ASSIGN_OR_RETURN(const api::WriteResult result, co_await client.send_write(request));
  context.print_result(
      {{"name", arguments.name}, {"position", result.position}},
      fmt::format("{} snapshot {}\n", action.past_tense_verb, escape_name(arguments.name)));
  co_return Status();
}

}  // namespace

void add_snapshot_commands(CommandLine& command_line) {
  CLI::App& group =
      command_line.add_group("snapshot", "Keep and restore a member's parts without copying bytes");
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_action = [&](const SnapshotAction& action) -> CLI::App& {
    CLI::App& command = add_client_command(
        command_line, group, action.command_name, action.description,
        [action, arguments](const CommandContext& context, const api::Client& client) {
          return apply_action(context, client, action, *arguments);
        });
    command.add_option("name", arguments->name)->required();
    return command;
  };
  add_action({"create", "Keep the current parts under a name", "created", "PUT"})
      .add_option("--table", arguments->table, "Only this table")
      ->type_name("TABLE");
  add_client_command(command_line, group, "ls", "List the snapshots", list_snapshots).alias("list");
  add_action(
      {"restore", "Make the snapshot's tables equal to it", "restored", "POST", {"restore"}});
  add_action({"delete", "Delete a snapshot", "deleted", "DELETE"}).alias("drop");
}

}  // namespace blobpool::cli
