// An s3-emulator that holds a generated pool in compact form, and keeps merging its parts.
// bench/common/compact_pool.py runs it.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "churn.h"
#include "emulator/server/emulator_server.h"

namespace blobpool::bench {
namespace {

constexpr Duration kCommitInterval = 2s;

// SIGUSR1 accelerates the merges, and SIGUSR2 stops them.
std::atomic<int> last_signal = 0;  // NOLINT(*-avoid-non-const-global-variables)

struct Arguments {
  emulator::EmulatorOptions emulator{.etag_mode = s3::EtagMode::random, .thread_count = 12};
  std::string prefix;
  std::uint64_t blob_count = 0;
  PoolShape shape;
  double grace_seconds = 0;
  double merge_rate = 0;
  double accelerated_merge_rate = 0;
};

[[noreturn]] void run_churn(const SyntheticPool& pool, const Arguments& arguments) {
  Churn churn(pool, arguments.shape);
  for (const int number : {SIGUSR1, SIGUSR2}) {
    std::ignore = std::signal(number, [](int received) { last_signal = received; });
  }
  for (auto time = std::chrono::steady_clock::now();; time += kCommitInterval) {
    std::this_thread::sleep_until(time);
    const double rate =
        last_signal == SIGUSR1 ? arguments.accelerated_merge_rate : arguments.merge_rate;
    if (last_signal != SIGUSR2) {
      churn.commit_merges(static_cast<std::uint64_t>(rate * to_seconds(kCommitInterval)));
    }
    fmt::println(stderr, R"({{"garbage_age_seconds": {}}})",
                 to_seconds(churn.measure_garbage_age()));
  }
}

int run_program(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("An s3-emulator with a generated pool, whose parts are merged continuously");
  std::string latency = "s3";
  const auto profiles = emulator::LatencyProfile::make_named_profiles();
  app.add_option("--latency", latency)->check(CLI::IsMember(profiles));
  app.add_option("--threads", arguments.emulator.thread_count);
  app.option_defaults()->required();
  app.add_option("--listen", arguments.emulator.server.listen_address);
  app.add_option("--secret-key", arguments.emulator.secret_key);
  app.add_option("--bucket", arguments.emulator.buckets);
  app.add_option("--prefix", arguments.prefix);
  app.add_option("--blob-count", arguments.blob_count)->check(CLI::Range(1e5, 1e10));
  app.add_option("--orphan-count", arguments.shape.orphan_count);
  app.add_option("--reader-count", arguments.shape.reader_count);
  app.add_option("--grace-seconds", arguments.grace_seconds);
  app.add_option("--merge-rate", arguments.merge_rate, "Parts per second");
  app.add_option("--accelerated-merge-rate", arguments.accelerated_merge_rate, "After SIGUSR1");
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.emulator.latency = profiles.at(latency);
  arguments.emulator.bucket.has_arrival_stamps = arguments.emulator.latency.is_strict;
  arguments.shape.part_count = arguments.blob_count / kBlobsPerPart;

  const auto server = emulator::EmulatorServer::start(arguments.emulator);
  if (!server) {
    fmt::println(stderr, "{}", server.error());
    return 1;
  }
  const SyntheticPool pool(
      *(*server)->get_state().storage.find_bucket(arguments.emulator.buckets.front()).value(),
      arguments.prefix);
  generate_pool(pool,
                {.pool_id = 1,
                 .lease_ttl = 20s,
                 .gc_grace = from_seconds(arguments.grace_seconds),
                 .peer_secret = arguments.emulator.secret_key},
                arguments.shape);
  run_churn(pool, arguments);
}

}  // namespace
}  // namespace blobpool::bench

int main(int argument_count, char** argument_values) {
  return blobpool::bench::run_program(argument_count, argument_values);
}
