// gc, fsck, repair, du, inspect and member. Each works on the bucket with --pool, or through a
// member.

#include <absl/strings/str_split.h>

#include <memory>

#include "base/log.h"
#include "cli/commands/commands.h"
#include "cli/confirmation.h"
#include "cli/options.h"
#include "cli/output/maintenance_output.h"
#include "cli/output/progress_bar.h"
#include "server/maintenance_operations.h"

namespace blobpool::cli {
namespace {

using server::MaintenanceArguments;
using server::MaintenanceOperation;
using Formatter = std::string (*)(const json::value&);

struct SharedArguments {
  StoreOptions store;
  MaintenanceArguments operation;
  Confirmation confirmation;
};

Task<Result<json::value>> run_on_bucket(const MaintenanceOperation& operation,
                                        SharedArguments arguments) {
  set_log_level(LogLevel::off);
  ProgressBar bar(operation.command);
  arguments.operation.observe_progress = [&bar](const Progress& progress) {
    bar.set_progress(progress.done_count, progress.total_count, progress.phase);
  };
  CO_ASSIGN_OR_RETURN(const auto maintenance, Maintenance::open(arguments.store));
  co_return co_await operation.run(*maintenance, arguments.operation);
}

Task<Result<json::value>> run_on_member(const MaintenanceOperation& operation,
                                        MaintenanceArguments arguments, const api::Client& client) {
  const auto format_flag = [](bool value) { return value ? "true" : ""; };
  const std::optional<std::uint64_t> limit = arguments.delete_rate_limit;
  const std::optional<Duration> grace = arguments.grace_window;
  const std::string seconds =
      grace ? std::to_string(std::chrono::ceil<std::chrono::seconds>(*grace).count()) : "";
  api::Request request{
      .method = operation.method,
      .segments = absl::StrSplit(operation.path, '/', absl::SkipEmpty()),
      .query = {{"full", format_flag(arguments.is_full)},
                {"dry_run", format_flag(arguments.is_dry_run)},
                {"deep", format_flag(arguments.is_deep)},
                {"keys_per_second", limit ? std::to_string(*limit) : ""},
                {"erase", format_flag(arguments.is_erasure)},
                {"seconds", seconds},
                {"to", arguments.new_writer},
                {"discard_tables", format_flag(arguments.discards_tables)}},
      .retries_unknown_outcome = operation.command != "repair" || arguments.is_dry_run};
  for (const std::string& name : arguments.names) request.query.emplace_back("name", name);
  return client.fetch_document(std::move(request));
}

const MaintenanceOperation& get_operation(const std::string& command) {
  return *std::ranges::find(server::get_maintenance_operations(), command,
                            &MaintenanceOperation::command);
}

/// Returns the advertised address of the live member `name`.
Result<std::string> find_member_address(const json::value& members, const std::string& name) {
  for (const json::value& member : members.at("members").as_array()) {
    if (member.at("name").as_string() == name && member.at("state") == "live" &&
        !member.at("address").as_string().empty())
      return std::string(member.at("address").as_string());
  }
  return make_error(ErrorCode::conflict,
                    "member={} is not live, or advertises no address; start it, or name it with "
                    "--server",
                    name);
}

/// Only the new writer can promote itself, so it runs `member drop --to`.
Task<Result<json::value>> run_on_new_writer(const MaintenanceOperation& operation,
                                            SharedArguments arguments, const api::Client& client,
                                            bool uses_bucket) {
  const std::string& name = arguments.operation.new_writer;
  if (!uses_bucket) {
    CO_ASSIGN_OR_RETURN(const json::object status, co_await client.get_status());
    if (status.at("member").as_string() == name)
      co_return co_await run_on_member(operation, arguments.operation, client);
  }
  const MaintenanceOperation& listing = get_operation("member ls");
  CO_ASSIGN_OR_RETURN(const json::value members,
                      co_await (uses_bucket ? run_on_bucket(listing, {arguments.store})
                                            : run_on_member(listing, {}, client)));
  api::ClientOptions options = client.get_options();
  CO_ASSIGN_OR_RETURN(options.server_url, find_member_address(members, name));
  IoThreads threads(1, "client");
  CO_ASSIGN_OR_RETURN(const api::Client new_writer, api::Client::create(threads, options));
  co_return co_await run_on_member(operation, arguments.operation, new_writer);
}

/// --pool selects the bucket, unless it only comes from the environment and a server is named.
bool uses_bucket(const CLI::App& command, const StoreOptions& store) {
  return !store.pool_url.empty() && (command.count("--server") == 0 ||
                                     store.pool_url != get_environment_variable("BLOBPOOL_POOL"));
}

bool always_confirm(const json::value& /*plan*/) { return true; }

class MaintenanceCommands {
 public:
  explicit MaintenanceCommands(CommandLine& command_line) : command_line_(command_line) {}

  [[nodiscard]] MaintenanceArguments& get_arguments() const { return arguments_->operation; }

  /// With `needs_confirmation`, the command has --dry-run and --yes. On a terminal it first makes a
  /// dry run, and asks if the function returns true for its result.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        Formatter format,
                        bool (*needs_confirmation)(const json::value&) = nullptr) const {
    const std::string full_name =
        parent.get_parent() == nullptr ? name : fmt::format("{} {}", parent.get_name(), name);
    const MaintenanceOperation& operation = get_operation(full_name);
    const auto run = [&parent, name, &operation, format, needs_confirmation,
                      arguments = arguments_](const CommandContext& context,
                                              const api::Client& client) -> Task<CommandStatus> {
      const auto run_operation = [&](const SharedArguments& values) {
        const bool is_bucket = uses_bucket(*parent.get_subcommand(name), values.store);
        if (!values.operation.new_writer.empty())
          return run_on_new_writer(operation, values, client, is_bucket);
        return is_bucket ? run_on_bucket(operation, values)
                         : run_on_member(operation, values.operation, client);
      };
      arguments->operation.is_dry_run = arguments->confirmation.is_dry_run;
      if (arguments->operation.is_dry_run && needs_confirmation == nullptr) {
        co_return make_usage_error(operation.command + " does not accept --dry-run");
      }
      // Without --erase, gc does only what the collector does by itself.
      const bool is_routine = name == "gc" && !arguments->operation.is_erasure;
      if (needs_confirmation != nullptr && !is_routine && arguments->confirmation.must_ask()) {
        SharedArguments dry_run = *arguments;
        dry_run.operation.is_dry_run = true;
        CO_ASSIGN_OR_RETURN(const json::value plan, co_await run_operation(dry_run));
        if (needs_confirmation(plan)) CO_RETURN_IF_ERROR(ask_for_confirmation(format(plan)));
      }
      CO_ASSIGN_OR_RETURN(const json::value document, co_await run_operation(*arguments));
      context.print_result(document, context.is_json ? "" : format(document));
      const json::value* problems = document.as_object().if_contains("problems");
      if (problems == nullptr || problems->as_array().empty()) co_return Status();
      co_return make_reported_error(ErrorCode::corrupt, "the pool is damaged");
    };
    CLI::App& command = add_client_command(command_line_, parent, name, description, run);
    add_store_options(command, arguments_->store);
    if (needs_confirmation != nullptr) arguments_->confirmation.add_flags(command);
    return command;
  }

 private:
  CommandLine& command_line_;
  std::shared_ptr<SharedArguments> arguments_ = std::make_shared<SharedArguments>();
};

void add_collector_commands(const MaintenanceCommands& commands, CLI::App& root) {
  MaintenanceArguments& arguments = commands.get_arguments();
  CLI::App& gc = commands.add_command(
      root, "gc", "Wait for the next generation, and delete what no ref reaches", format_collection,
      always_confirm);
  gc.require_subcommand(0, 1);
  gc.add_flag("--full", arguments.is_full, "Rebuild the index, and list every blob");
  gc.add_flag("--erase", arguments.is_erasure,
              "Return once no dropped byte is in the bucket or a cache");
  add_duration_option(
      commands.add_command(gc, "grace", "Change the grace window", format_collector_status),
      "window", arguments.grace_window, "Such as 10m; rounded up to whole seconds")
      ->required();
  commands.add_command(gc, "status", "Show the progress and the latest rounds",
                       format_collector_status);
  commands.add_command(gc, "pause", "Stop rounds and deletes in the whole pool",
                       format_collector_status);
  commands.add_command(gc, "resume", "End a pause", format_collector_status);
  commands.add_command(gc, "limit", "Limit the rate of deletes", format_collector_status)
      .add_option("keys_per_second", arguments.delete_rate_limit, "0 restores the default")
      ->check(CLI::Range(0, 1'000'000'000))
      ->required();
}

}  // namespace

void add_maintenance_commands(CommandLine& command_line) {
  const MaintenanceCommands commands(command_line);
  MaintenanceArguments& arguments = commands.get_arguments();
  CLI::App& root = command_line.get_root();
  add_collector_commands(commands, root);
  commands
      .add_command(root, "fsck", "Check that everything a ref reaches is intact",
                   format_check_report)
      .add_flag("--deep", arguments.is_deep, "Download and rehash every chunk");
  commands
      .add_command(root, "repair", "Rebuild what is damaged, and drop the parts that are lost",
                   format_repair_report, has_repairs)
      .add_flag("--deep", arguments.is_deep, "Download and rehash every chunk");
  commands.add_command(root, "du", "Show logical, physical and reclaimable bytes", format_usage);
  commands.add_command(root, "inspect", "Decode one object of the pool", format_document)
      .add_option("key", arguments.names, "Such as pool/state or heads/ID")
      ->expected(1)
      ->required();

  CLI::App& member = command_line.add_group("member", "List or drop the pool's members");
  commands.add_command(member, "ls", "List the members and their leases", format_members)
      .alias("list");
  CLI::App& drop = commands.add_command(member, "drop", "Drop stopped members and all their refs",
                                        format_dropped_member, always_confirm);
  drop.add_option("name", arguments.names)->required();
  drop.add_option("--to", arguments.new_writer, "Promote this member for their tables first")
      ->type_name("MEMBER");
  drop.add_flag("--discard-tables", arguments.discards_tables,
                "Delete the tables that they still write, on their followers too");
}

}  // namespace blobpool::cli
