// insert, drop, rename and relink.

#include <algorithm>
#include <memory>

#include "cli/commands/commands.h"
#include "cli/directory_tar.h"
#include "cli/drop_plan.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/output/progress_bar.h"

namespace blobpool::cli {
namespace {

struct InsertArguments {
  api::InsertRequest request;
  std::string directory;
  Confirmation confirmation;
};

void add_idempotency_key_option(CLI::App& command, std::string& key) {
  command.add_option("--idempotency-key", key, "Makes a repetition of the command do nothing")
      ->type_name("KEY");
}

Task<CommandStatus> insert_part(const CommandContext& context, const api::Client& client,
                                InsertArguments arguments) {
  api::InsertRequest& request = arguments.request;
  CO_ASSIGN_OR_RETURN(const auto files, list_local_files(arguments.directory));
  if (files.empty() && request.base_part.empty()) {
    co_return make_error(ErrorCode::invalid_argument, "directory={:?} has no files",
                         arguments.directory);
  }
  const std::uint64_t total_bytes =
      std::ranges::fold_left(files | std::views::transform(&LocalFile::size), 0UL, std::plus());
  CO_ASSIGN_OR_RETURN(const DropPlan drops,
                      co_await confirm_drops(client, request.table, request.replaced_parts,
                                             arguments.confirmation));
  const bool is_dry_run = arguments.confirmation.is_dry_run;
  json::object document{{"table", request.table},
                        {"part", request.part},
                        {"file_count", files.size()},
                        {"bytes", total_bytes}};
  const std::string summary =
      fmt::format("{}/{}: {}, {}\n", escape_name(request.table), escape_name(request.part),
                  format_count(files.size(), "file"), format_size(total_bytes));
  if (is_dry_run) {
    context.print_result(drops.extend_document(document, is_dry_run),
                         drops.format_lines(is_dry_run) + "would insert " + summary);
    co_return Status();
  }

  auto progress = std::make_shared<ProgressBar>("insert");
  std::shared_ptr<DirectoryTar> tar;
  request.make_body = [&] {
    tar = std::make_shared<DirectoryTar>(files, [progress, total_bytes](std::uint64_t read_bytes) {
      progress->set_byte_progress(read_bytes, total_bytes);
    });
    return http::Body{.stream = tar};
  };
  const Result<api::WriteResult> result = co_await client.insert_part(request);
  if (!has_error(result, ErrorCode::outcome_unknown)) CO_RETURN_IF_ERROR(tar->get_status());
  CO_RETURN_IF_ERROR(result);
  tar.reset();
  progress.reset();

  document.insert({{"is_created", result->is_created}, {"position", result->position}});
  context.print_result(document, (result->is_created ? "inserted " : "already present ") + summary);
  co_return Status();
}

void add_insert_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<InsertArguments>();
  CLI::App& command = add_client_command(
      command_line, command_line.get_root(), "insert", "Insert the files of a directory as a part",
      [arguments](const CommandContext& context, const api::Client& client) {
        return insert_part(context, client, *arguments);
      });
  api::InsertRequest& request = arguments->request;
  command.add_option("table", request.table)->required();
  command.add_option("part", request.part)->required();
  command.add_option("directory", arguments->directory)->required()->check(CLI::ExistingDirectory);
  command.add_option("--replace", request.replaced_parts, "Drop this part atomically (repeatable)")
      ->type_name("PART")
      ->allow_extra_args(false);
  CLI::Option* base = command
                          .add_option("--base", request.base_part,
                                      "Also keep each file of this part that the directory lacks")
                          ->type_name("PART");
  command
      .add_option("--remove", request.removed_paths, "Leave out this file of --base (repeatable)")
      ->type_name("FILE")
      ->allow_extra_args(false)
      ->needs(base);
  add_idempotency_key_option(command, request.idempotency_key);
  arguments->confirmation.add_flags(command);
}

/// The arguments of a command that applies one operation to several parts of a table.
struct TransactionArguments {
  /// The operation's fields other than "part".
  std::map<std::string, std::string> fields;
  std::vector<std::string> parts;
  std::string idempotency_key;
};

Task<CommandStatus> commit_transaction(const CommandContext& context, const api::Client& client,
                                       TransactionArguments arguments,
                                       std::string past_tense_verb) {
  // `rename` stays in its table unless --to-table is given.
  if (const auto target = arguments.fields.find("to_table");
      target != arguments.fields.end() && target->second.empty()) {
    target->second = arguments.fields.at("table");
  }
  json::array operations;
  std::string text;
  for (const std::string& part : arguments.parts) {
    arguments.fields["part"] = part;
    operations.push_back(json::value_from(arguments.fields));
    text += fmt::format("{} {}/{}\n", past_tense_verb, escape_name(arguments.fields.at("table")),
                        escape_name(part));
  }
  CO_ASSIGN_OR_RETURN(const api::WriteResult result,
                      co_await client.commit_transaction(operations, arguments.idempotency_key));
  context.print_result({{"operations", operations}, {"position", result.position}}, text);
  co_return Status();
}

std::pair<CLI::App&, TransactionArguments&> add_transaction_command(
    CommandLine& command_line, const std::string& operation, const std::string& past_tense_verb,
    const std::string& description) {
  const auto arguments = std::make_shared<TransactionArguments>();
  arguments->fields["op"] = operation;
  CLI::App& command = add_client_command(
      command_line, command_line.get_root(), operation, description,
      [arguments, past_tense_verb](const CommandContext& context, const api::Client& client) {
        return commit_transaction(context, client, *arguments, past_tense_verb);
      });
  add_idempotency_key_option(command, arguments->idempotency_key);
  return {command, *arguments};
}

struct DropArguments {
  std::string table;
  std::vector<std::string> parts;
  std::string idempotency_key;
  Confirmation confirmation;
};

Task<CommandStatus> drop_parts(const CommandContext& context, const api::Client& client,
                               DropArguments arguments) {
  CO_ASSIGN_OR_RETURN(
      const DropPlan plan,
      co_await confirm_drops(client, arguments.table, arguments.parts, arguments.confirmation));
  json::array operations;
  for (const std::string& part : arguments.parts) {
    operations.push_back({{"op", "drop"}, {"part", part}, {"table", arguments.table}});
  }
  const bool is_dry_run = arguments.confirmation.is_dry_run;
  api::WriteResult result;
  if (!is_dry_run) {
    CO_ASSIGN_OR_RETURN(result,
                        co_await client.commit_transaction(operations, arguments.idempotency_key));
  }
  context.print_result(
      plan.extend_document({{"operations", operations}, {"position", result.position}}, is_dry_run),
      plan.format_lines(is_dry_run));
  co_return Status();
}

void add_drop_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<DropArguments>();
  CLI::App& command =
      add_client_command(command_line, command_line.get_root(), "drop", "Drop parts atomically",
                         [arguments](const CommandContext& context, const api::Client& client) {
                           return drop_parts(context, client, *arguments);
                         });
  command.add_option("table", arguments->table)->required();
  command.add_option("part", arguments->parts)->required();
  add_idempotency_key_option(command, arguments->idempotency_key);
  arguments->confirmation.add_flags(command);
}

void add_rename_command(CommandLine& command_line) {
  const auto [command, arguments] = add_transaction_command(
      command_line, "rename", "renamed", "Rename a part, or move it to another table");
  command.add_option("table", arguments.fields["table"])->required();
  command.add_option("part", arguments.parts.emplace_back())->required();
  command.add_option("to_part", arguments.fields["to_part"])->required();
  command.add_option("--to-table", arguments.fields["to_table"], "The target's table")
      ->type_name("TABLE");
}

void add_relink_command(CommandLine& command_line) {
  const auto [command, arguments] = add_transaction_command(
      command_line, "relink", "relinked", "Add parts of another member without copying bytes");
  command.add_option("source", arguments.fields["source"], "The member that has the parts")
      ->required();
  command.add_option("table", arguments.fields["table"])->required();
  command.add_option("part", arguments.parts)->required();
}

}  // namespace

void add_write_commands(CommandLine& command_line) {
  add_insert_command(command_line);
  add_drop_command(command_line);
  add_rename_command(command_line);
  add_relink_command(command_line);
}

}  // namespace blobpool::cli
