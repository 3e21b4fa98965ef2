// follow ls, add, remove and set.

#include <memory>

#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

Task<Status> send_follow_request(const CommandContext& context, const api::Client& client,
                                 std::string method, api::FollowListDocument rules) {
  api::Request request{.method = method, .segments = {"v1", "follows"}};
  if (method != "GET") request.make_body = api::make_json_body(json::value_from(rules));
  CO_ASSIGN_OR_RETURN(const auto list,
                      co_await client.fetch_document<api::FollowListDocument>(request));
  std::vector<std::vector<std::string>> rows = {{"FOLLOWS"}};
  for (const std::string& rule : list.follows) rows.push_back({rule});
  context.print_result(json::value_from(list), format_table(rows));
  co_return Status();
}

}  // namespace

void add_follow_commands(CommandLine& command_line) {
  CLI::App& group =
      command_line.add_group("follow", "Show or change what a running member replicates");
  const auto rules = std::make_shared<api::FollowListDocument>();
  const auto add_action = [&](const std::string& name, const std::string& method,
                              const std::string& description) -> CLI::App& {
    return add_client_command(
        command_line, group, name, description,
        [method, rules](const CommandContext& context, const api::Client& client) {
          return send_follow_request(context, client, method, *rules);
        });
  };
  const auto add_rules = [&](CLI::App& command) {
    return command.add_option("rule", rules->follows, "MEMBER[:TABLE_GLOB]");
  };
  add_action("ls", "GET", "List the rules").alias("list");
  add_rules(add_action("add", "POST", "Add rules"))->required();
  add_rules(add_action("remove", "DELETE", "Remove rules; relinked parts stay"))->required();
  add_rules(add_action("set", "PUT", "Replace all rules; with none, stop following"));
}

}  // namespace blobpool::cli
