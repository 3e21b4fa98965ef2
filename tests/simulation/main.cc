#include <CLI/CLI.hpp>
#include <chrono>
#include <thread>

#include "base/log.h"
#include "mount_simulation/mount_simulation.h"
#include "simulation/faults/incidents.h"
#include "simulation/safety_rules.h"
#include "simulation/seed_runner.h"
#include "simulation/simulation.h"

namespace blobpool::simulation {
namespace {

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 3000;
  std::size_t job_count = std::thread::hardware_concurrency();
  std::uint64_t max_failure_count = 20;
  SafetyRule disabled_rule = SafetyRule::none;
  std::string incident;
  bool is_mount = false;
  bool is_tracing = false;
  bool is_listing_probes = false;
};

/// Totals over the runs.
class Summary {
 public:
  void add_result(std::uint64_t seed, const RunResult& result) {
    ++run_count_;
    digest_ += result.digest;
    virtual_seconds_ += to_seconds(result.virtual_duration);
    for (const auto& [probe, count] : result.probe_counts) {
      ++probes_[probe].run_count;
      probes_[probe].hit_count += count;
    }
    if (!result.violation) return;
    ++failure_count_;
    fmt::println("seed={} {}: {}", seed, result.violation->check, result.violation->message);
  }

  void print_probes() const {
    fmt::println("{:<44} {:>10} {:>14}", "probe", "seeds", "hits");
    for (const auto& [probe, total] : probes_) {
      fmt::println("{:<44} {:>10} {:>14}", probe, total.run_count, total.hit_count);
    }
  }

  void print_totals(Duration elapsed) const {
    fmt::println("{} seeds, {} failed, {:.1f} h of virtual time in {:.1f} s, digest={:016x}",
                 run_count_, failure_count_, virtual_seconds_ / 3600, to_seconds(elapsed), digest_);
  }

  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct ProbeTotal {
    std::uint64_t run_count = 0;
    std::uint64_t hit_count = 0;
  };

  std::uint64_t run_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::uint64_t digest_ = 0;
  double virtual_seconds_ = 0;
  std::map<std::string, ProbeTotal> probes_;
};

int run_program(const Options& options) {
  set_log_level(options.is_tracing ? LogLevel::debug : LogLevel::off);
  const auto recordings = options.is_mount ? load_recordings() : std::vector<Recording>();
  const auto run_seed = [&](std::uint64_t seed) {
    if (options.is_mount) return run_mount_simulation(recordings, seed, options.is_tracing);
    Scenario scenario = generate_scenario(seed);
    scenario.disabled_rule = options.disabled_rule;
    scenario.incident = options.incident;
    scenario.is_verbose = options.is_tracing;
    return run_simulation(scenario);
  };
  const TimePoint start_time = get_boot_time();
  Summary summary;
  if (options.seed_count == 1) {  // In this process, for a debugger.
    summary.add_result(options.first_seed, run_seed(options.first_seed));
  } else {
    run_seeds(options.first_seed, options.seed_count, options.job_count, run_seed,
              [&](std::uint64_t seed, const RunResult& result) {
                summary.add_result(seed, result);
                return summary.get_failure_count() < options.max_failure_count;
              });
  }
  if (options.is_listing_probes) summary.print_probes();
  summary.print_totals(get_boot_time() - start_time);
  return summary.get_failure_count() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace blobpool::simulation

int main(int argc, char** argv) {
  blobpool::simulation::Options options;
  CLI::App app("Runs members, followers and collectors under random faults, in virtual time.");
  app.option_defaults()->always_capture_default();
  const CLI::Option* seed_option =
      app.add_option("--seed", options.first_seed, "The first seed; without --count, the only one");
  const CLI::Option* count_option =
      app.add_option("--count", options.seed_count, "The number of consecutive seeds")
          ->envname("BLOBPOOL_SIMULATION_SEEDS");
  app.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_option("--disable-rule", options.disabled_rule, "Switch one safety rule off")
      ->transform(CLI::CheckedTransformer(blobpool::simulation::get_safety_rules()));
  app.add_option("--incident", options.incident, "Run this incident in every seed")
      ->check(CLI::IsMember(blobpool::simulation::Incidents::kProcedures));
  app.add_flag("--mount", options.is_mount, "Replay ClickHouse's recorded calls on mounts instead");
  app.add_flag("--trace", options.is_tracing, "Print every event and log line to standard error");
  app.add_flag("--probes", options.is_listing_probes, "Print how often each probe was reached");
  CLI11_PARSE(app, argc, argv);
  if (!seed_option->empty() && count_option->empty()) options.seed_count = 1;
  return blobpool::simulation::run_program(options);
}
