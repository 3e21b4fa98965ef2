#include <memory>

#include "blobpool/pool.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

struct InitArguments {
  StoreOptions store;
  PoolSettings settings;
  Duration timeout = 30s;
};

Task<CommandStatus> create_pool(const CommandContext& context, InitArguments arguments) {
  CO_ASSIGN_OR_RETURN(const PoolDescription pool,
                      initialize_pool(arguments.store, arguments.settings, arguments.timeout));
  for (const std::string& warning : pool.warnings) {
    write_output(stderr, fmt::format("blobpool: warning: {}\n", warning));
  }
  context.print_result(
      {{"pool", pool.pool_url},
       {"pool_id", pool.pool_id},
       {"lease_ttl_seconds", to_seconds(pool.lease_ttl)},
       {"gc_grace_seconds", to_seconds(pool.gc_grace)},
       {"warnings", json::value_from(pool.warnings)}},
      fmt::format("pool {} is ready: lease TTL {}, grace window {}\n", pool.pool_url,
                  format_duration(pool.lease_ttl), format_duration(pool.gc_grace)));
  co_return Status();
}

}  // namespace

void add_init_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command = command_line.add_command(
      "init", "Create a pool in a bucket, unless it exists",
      [arguments](const CommandContext& context) { return create_pool(context, *arguments); });
  add_store_options(command, arguments->store)->required();
  add_pool_settings_options(command, arguments->settings);
  add_duration_option(command, "--timeout", arguments->timeout, "Wait this long for the store");
}

}  // namespace blobpool::cli
