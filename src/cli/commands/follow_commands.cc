// follow ls, add, remove and set; promote.

#include <memory>

#include "api/promotion_documents.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

// Outlasts the lease of a dead old writer.
constexpr Duration kPromotionRetryTimeout = 5min;

Task<CommandStatus> send_follow_request(const CommandContext& context, const api::Client& client,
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

std::string format_promotion(const api::PromotionDocument& promotion) {
  const std::string old_writer = escape_name(promotion.from);
  std::string text = fmt::format("{} {} {} in place of {}\n", escape_name(promotion.to),
                                 promotion.is_dry_run ? "would write" : "now writes",
                                 format_count(promotion.tables.size(), "table"), old_writer);
  if (promotion.is_dry_run) {
    for (const std::string& table : promotion.tables)
      text += fmt::format("  {}\n", escape_name(table));
  }
  for (const auto& [table, reason] : promotion.local_tables) {
    text +=
        fmt::format("{} stays with {}: {}\n", escape_name(table), old_writer, escape_name(reason));
  }
  if (promotion.needs_clickhouse_start) text += "start or restart ClickHouse to write the tables\n";
  return text;
}

Task<CommandStatus> promote_member(const CommandContext& context, const api::Client& client,
                                   api::PromotionRequestDocument arguments) {
  const api::Request request{.method = "POST",
                             .segments = {"v1", "promotions"},
                             .make_body = api::make_json_body(json::value_from(arguments))};
  CO_ASSIGN_OR_RETURN(const auto promotion,
                      co_await client.fetch_document<api::PromotionDocument>(request));
  context.print_result(json::value_from(promotion), format_promotion(promotion));
  co_return Status();
}

void add_promote_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<api::PromotionRequestDocument>();
  CLI::App& command = add_client_command(
      command_line, command_line.get_root(), "promote",
      "Make the member at --server the writer of another member's tables",
      [arguments](const CommandContext& context, const api::Client& client) {
        return promote_member(context, client, *arguments);
      },
      kPromotionRetryTimeout);
  command.add_option("--from", arguments->from, "The old writer, live or dead")
      ->type_name("MEMBER")
      ->required();
  command.add_option("--table", arguments->table, "Only the matching tables")->type_name("GLOB");
  command.add_flag("--failback", arguments->failback,
                   "Only the tables that the old writer has taken over from this member");
  command.add_flag("--dry-run", arguments->dry_run, "List what would move, or what prevents it");
}

}  // namespace

void add_follow_commands(CommandLine& command_line) {
  add_promote_command(command_line);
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
    return command.add_option("rule", rules->follows, "MEMBER_GLOB[:TABLE_GLOB]");
  };
  add_action("ls", "GET", "List the rules").alias("list");
  add_rules(add_action("add", "POST", "Add rules"))->required();
  add_rules(add_action("remove", "DELETE", "Remove rules; relinked parts stay"))->required();
  add_rules(add_action("set", "PUT", "Replace all rules; with none, stop following"));
}

}  // namespace blobpool::cli
