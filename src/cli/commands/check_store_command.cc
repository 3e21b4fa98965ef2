#include <future>
#include <memory>

#include "blobpool/store_check.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/stop_signals.h"

namespace blobpool::cli {
namespace {

constexpr Duration kPollInterval = 50ms;

void print_check(const StoreCheck& check) {
  write_output(stdout,
               fmt::format("{:<13}{:<14}{}\n", check.name, get_check_outcome_name(check.outcome),
                           escape_name(check.message)));
}

Task<CommandStatus> run_store_checks(const CommandContext& context, StoreOptions store) {
  StopSignals signals(co_await asio::this_coro::executor);
  const std::stop_source stop_source;
  const StoreCheckOptions options{context.is_json ? nullptr : print_check, stop_source.get_token()};
  auto result = std::async(std::launch::async, [&] { return check_store(store, options); });
  while (!stop_source.stop_requested() && result.wait_for(0s) != std::future_status::ready) {
    if (co_await signals.wait_for_signal(kPollInterval)) stop_source.request_stop();
  }
  CO_ASSIGN_OR_RETURN(const std::vector<StoreCheck> checks, result.get());

  json::array documents;
  for (const StoreCheck& check : checks) {
    documents.push_back({{"name", check.name},
                         {"outcome", get_check_outcome_name(check.outcome)},
                         {"message", check.message},
                         {"measurements", json::value_from(check.measurements)}});
  }
  const StoreCheck& worst = *std::ranges::max_element(checks, {}, &StoreCheck::outcome);
  const bool is_usable = worst.outcome <= CheckOutcome::warning;
  context.print_result({{"pool", store.pool_url},
                        {"outcome", get_check_outcome_name(worst.outcome)},
                        {"checks", std::move(documents)}},
                       is_usable ? "\nThe store can hold a pool.\n" : "");
  if (is_usable) co_return Status();
  const bool has_failed = worst.outcome == CheckOutcome::failed;
  co_return make_reported_error(
      has_failed ? ErrorCode::unsupported : ErrorCode::storage_unavailable,
      fmt::format("check={} {}", worst.name, has_failed ? "failed" : "was inconclusive"));
}

}  // namespace

void add_check_store_command(CommandLine& command_line) {
  const auto store = std::make_shared<StoreOptions>();
  CLI::App& command = command_line.add_command(
      "check-store", "Test whether a bucket can hold a pool, and measure its speed",
      [store](const CommandContext& context) { return run_store_checks(context, *store); });
  add_store_options(command, *store)->required();
}

}  // namespace blobpool::cli
