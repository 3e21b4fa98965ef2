#include "cli/bench/bench_output.h"

#include <fmt/ranges.h>

#include "cli/output/output.h"

namespace blobpool::cli {
namespace {

constexpr double kSecondsPerMonth = 30 * 24 * 3600;

std::string format_latency_table(const bench::Report& report) {
  std::vector<std::vector<std::string>> rows = {
      {"LATENCY (ms)", "COUNT", "P50", "P90", "P99", "MAX"}};
  const auto add_row = [&](std::string name, const bench::LatencySummary& summary) {
    if (summary.count == 0) return;
    rows.push_back({std::move(name), fmt::to_string(summary.count)});
    for (const double value : {summary.p50_ms, summary.p90_ms, summary.p99_ms, summary.max_ms}) {
      rows.back().push_back(fmt::format("{:.1f}", value));
    }
  };
  const auto add_acknowledgement_row = [&](std::string_view name, const std::string& key) {
    const auto found = report.acknowledgement.find(key);
    if (found != report.acknowledgement.end())
      add_row(fmt::format("insert, {}", name), found->second);
  };
  for (const bench::PartShape& shape : report.workload.shapes) {
    add_acknowledgement_row(format_size(shape.size), std::to_string(shape.size));
  }
  add_acknowledgement_row("hot table", "hot_table");
  add_acknowledgement_row("other tables", "other_tables");
  add_row("replica lag", report.replica_lag);
  add_row("replica ref durable", report.replica_durability_lag);
  add_row("range read", report.read);
  add_row("generator delay", report.schedule_delay);
  return format_table(rows);
}

std::string format_operation_table(const bench::Report& report) {
  std::vector<std::vector<std::string>> rows = {
      {"OPERATION", "SCHEDULED", "SUCCEEDED", "FAILED", "SKIPPED", "SHED"}};
  for (const auto& [kind, counts] : report.operations) {
    rows.push_back({kind});
    for (const std::uint64_t count :
         {counts.scheduled, counts.succeeded, counts.failed, counts.skipped, counts.shed}) {
      rows.back().push_back(fmt::to_string(count));
    }
  }
  return format_table(rows);
}

std::string format_counts(const std::map<std::string, std::uint64_t>& counts) {
  const auto format_entry = [](const auto& entry) {
    return fmt::format("{} {}", entry.second, entry.first);
  };
  return counts.empty()
             ? "none"
             : fmt::to_string(fmt::join(counts | std::views::transform(format_entry), ", "));
}

}  // namespace

std::string format_bench_report(const bench::Report& report) {
  const double seconds = std::max(report.elapsed_seconds, report.duration_seconds);
  std::string text = format_operation_table(report) + '\n' + format_latency_table(report);
  text += fmt::format(
      "\nAcknowledged: {} parts ({} merges) and {} drops in {:.1f} s: {:.1f} parts/s, {:.1f} "
      "MB/s\n",
      report.acknowledged_count, report.merge_count, report.drop_count, seconds,
      static_cast<double>(report.acknowledged_count) / seconds,
      static_cast<double>(report.acknowledged_bytes) / seconds / 1e6);
  if (report.convergence_seconds) {
    text += fmt::format("Replicas converged {:.0f} ms after the last write\n",
                        *report.convergence_seconds * 1000);
  }
  if (report.store) {
    text += fmt::format("Store requests: {}: ${:.4f}, or ${:.0f} a month\n",
                        format_counts(report.store->requests), report.store->cost_usd,
                        report.store->cost_usd / seconds * kSecondsPerMonth);
  }
  text += fmt::format("Retries: {}\nFailures: {}\n", format_counts(report.retries_by_code),
                      format_counts(report.failures_by_code));
  for (const auto& [code, message] : report.first_failure_by_code) {
    text += fmt::format("  {}: {}\n", code, escape_name(message));
  }
  text += fmt::format("Verified: {}, {} wrong answers\n", format_size(report.verified_bytes),
                      report.wrong_answer_count);
  for (const std::string& description : report.first_wrong_answers) {
    text += fmt::format("  {}\n", description);
  }
  return text;
}

}  // namespace blobpool::cli
