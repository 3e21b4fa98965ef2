#include <boost/asio/thread_pool.hpp>

#include "cli/bench/bench_fleet.h"
#include "cli/bench/bench_output.h"
#include "cli/commands/commands.h"
#include "cli/options.h"
#include "cli/output/output.h"
#include "cli/output/progress_bar.h"
#include "cli/stop_signals.h"

namespace blobpool::cli {
namespace {

// Outlasts a 40 s outage and the recovery from it.
constexpr Duration kRetryTimeout = 75s;
constexpr Duration kProgressInterval = 100ms;

struct BenchArguments {
  std::string workload_name;
  bench::BenchmarkOptions benchmark;
  BenchFleetOptions fleet;
  /// Changes to the named workload, from the options that were given.
  std::vector<std::function<void(bench::Workload&)>> overrides;
  std::uint64_t part_size = 0;
  std::uint32_t file_count = 10;
  std::size_t thread_count = 4;
  bool should_prefill = false;
  bool should_keep_parts = false;
};

bench::BenchmarkOptions make_benchmark_options(const BenchArguments& arguments) {
  bench::BenchmarkOptions options = arguments.benchmark;
  options.workload = bench::get_workloads().at(arguments.workload_name);
  for (const auto& apply_override : arguments.overrides) apply_override(options.workload);
  if (arguments.part_size > 0) {
    // A part is never empty, even 10% below its mean size.
    options.workload.shapes = {
        {std::max<std::uint64_t>(arguments.part_size, 2), arguments.file_count}};
  }
  return options;
}

bench::StoreUsage subtract_usage(bench::StoreUsage usage, const bench::StoreUsage& initial) {
  for (const auto& [kind, count] : initial.requests) usage.requests[kind] -= count;
  usage.bytes_received -= initial.bytes_received;
  usage.bytes_sent -= initial.bytes_sent;
  usage.cost_usd -= initial.cost_usd;
  return usage;
}

/// Runs the workload with a progress bar, until its end or a stop signal.
Task<bench::Report> run_with_progress(Runtime& runtime, bench::Benchmark& benchmark,
                                      Duration duration) {
  StopSignals signals(runtime.get_executor());
  ProgressBar progress("bench");
  const TimePoint start_time = runtime.get_time();
  const Future<bench::Report> report(runtime);
  runtime.spawn(
      [&benchmark, report]() -> Task<> { report.set_value(co_await benchmark.run_workload()); });
  while (!co_await report.wait(runtime.get_time() + kProgressInterval)) {
    if (co_await signals.wait_for_signal(0s)) benchmark.stop_scheduling();
    const bench::Report& current = benchmark.get_progress();
    progress.set_progress(std::min(runtime.get_time() - start_time, duration).count(),
                          duration.count(),
                          fmt::format("{} parts, {}", current.acknowledged_count,
                                      format_size(current.acknowledged_bytes)));
  }
  co_return report.get_value();
}

Task<CommandStatus> run_bench(const CommandContext& context, const BenchArguments& arguments) {
  const bench::BenchmarkOptions options = make_benchmark_options(arguments);
  IoThreads threads(arguments.thread_count, "bench-io");
  asio::thread_pool workers(arguments.thread_count);
  BenchFleet fleet(threads);
  CO_RETURN_IF_ERROR(co_await fleet.connect_members(arguments.fleet));

  const Executor executor = co_await asio::this_coro::executor;
  const std::unique_ptr<Clock> clock = make_system_clock(executor);
  SystemRandomGenerator random;
  Runtime runtime(executor, *clock, random, workers.get_executor());
  bench::Benchmark benchmark(runtime, threads, fleet.get_fleet(), options);
  if (arguments.should_prefill) CO_RETURN_IF_ERROR(co_await benchmark.prefill_tables());

  const auto initial_usage = co_await fleet.fetch_store_usage();
  bench::Report report = co_await run_with_progress(runtime, benchmark, options.duration);
  const auto final_usage = co_await fleet.fetch_store_usage();
  // A restarted emulator counts from zero.
  if (initial_usage && final_usage && final_usage->cost_usd >= initial_usage->cost_usd) {
    report.store = subtract_usage(*final_usage, *initial_usage);
  }
  report.retries_by_code = fleet.get_retry_counts();
  context.print_result(json::value_from(report), format_bench_report(report));

  if (report.wrong_answer_count > 0) {
    co_return make_error(ErrorCode::corrupt, "wrong_answer_count={}; the parts were kept",
                         report.wrong_answer_count);
  }
  if (!arguments.should_keep_parts) CO_RETURN_IF_ERROR(co_await benchmark.drop_remaining_parts());
  co_return co_await fleet.release_members();
}

void add_workload_options(CLI::App& command, BenchArguments& arguments) {
  const auto add_override = [&]<typename Value>(const std::string& name,
                                                Value bench::Workload::* field, Value minimum,
                                                Value maximum, const std::string& description) {
    const auto record_override = [&arguments, field](const Value& value) {
      arguments.overrides.emplace_back([=](bench::Workload& workload) { workload.*field = value; });
    };
    command.add_option_function<Value>(name, record_override, description)
        ->check(CLI::Range(minimum, maximum));
  };
  using bench::Workload;
  add_override("--rate", &Workload::part_rate, 0.0, 1e6, "Parts per second, over all writers");
  add_override("--read-rate", &Workload::read_rate, 0.0, 1e6, "Range reads per second");
  add_override("--drop-rate", &Workload::drop_rate, 0.0, 1e6, "Drops per second");
  add_override("--merge-share", &Workload::merge_share, 0.0, 1.0,
               "The share of parts that replace five others");
  add_override("--hot-table-share", &Workload::hot_table_share, 0.0, 1.0,
               "The share of parts that go to one table");
  add_override("--tables", &Workload::table_count, 1U, 1'000'000U,
               "Tables for each writer (default 1000)");
  CLI::Option* part_size = add_size_option(command, "--part-size", arguments.part_size,
                                           "Use only parts of about this size")
                               ->default_str("");
  command.add_option("--file-count", arguments.file_count, "Files in each part of --part-size")
      ->check(CLI::Range(std::size_t{1}, kMaxFilesPerPart))
      ->needs(part_size)
      ->capture_default_str();
  add_duration_option(command, "--duration", arguments.benchmark.duration,
                      "How long to start operations");
  command.add_option("--seed", arguments.benchmark.seed, "Selects the schedule")
      ->capture_default_str();
  add_size_option(command, "--max-read-part-size", arguments.benchmark.max_read_part_size,
                  "Do not read larger parts")
      ->default_str("");
  command
      .add_option("--max-pending", arguments.benchmark.max_pending_count,
                  "Shed writes, or reads, while this many are pending")
      ->check(CLI::Range(2, 10'000'000))
      ->capture_default_str();
  command.add_flag("--prefill", arguments.should_prefill, "First insert a part into every table");
  command.add_flag("--keep-parts", arguments.should_keep_parts, "Do not drop the parts at the end");
  command.add_option("--threads", arguments.thread_count, "The load generator's I/O threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

void add_fleet_options(CLI::App& command, BenchFleetOptions& options) {
  add_client_options(command, options.client);
  command
      .add_option("--connections", options.max_connection_count,
                  "The most connections to each member")
      ->check(CLI::Range(1, 60'000))
      ->capture_default_str();
  options.client.retry_timeout = kRetryTimeout;
  command.get_option("--retry-timeout")->default_str(format_duration(kRetryTimeout));
  const auto add_option = [&](const std::string& name, auto& target, const std::string& type_name,
                              const std::string& description) {
    return command.add_option(name, target, description)
        ->type_name(type_name)
        ->allow_extra_args(false)
        ->group("Members");
  };
  add_option("--cluster", options.cluster_directory, "DIR",
             "Use all members of a `blobpool cluster`");
  add_option("--writer", options.writer_urls, "URL",
             "A member to insert on (repeatable; default --server)");
  add_option("--reader", options.reader_urls, "URL",
             "A member that follows every writer (repeatable)");
  add_option("--emulator", options.emulator_url, "URL",
             "Report this s3-emulator's requests and their cost");
  CLI::Option* state_directory =
      add_option("--state-directory", options.state_directory, "DIR", "For the embedded writers");
  add_option("--embedded-writer", options.embedded_writer_names, "NAME",
             "Run this member in the process, and use its C++ API (repeatable)")
      ->needs(add_store_options(command, options.store), state_directory);
}

}  // namespace

void add_bench_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = command_line.add_command(
      "bench", "Measure members under an open-loop workload, and verify their answers",
      [arguments](const CommandContext& context) { return run_bench(context, *arguments); });
  std::vector<std::vector<std::string>> rows = {{"WORKLOAD", ""}};
  for (const auto& [name, workload] : bench::get_workloads())
    rows.push_back({name, workload.description});
  command.footer(format_table(rows));
  command.add_option("workload", arguments->workload_name)
      ->required()
      ->check(CLI::IsMember(&bench::get_workloads()));
  add_workload_options(command, *arguments);
  add_fleet_options(command, arguments->fleet);
}

}  // namespace blobpool::cli
