#include "load_generator/measurements.h"

#include <algorithm>

namespace blobpool::bench {
namespace {

constexpr std::size_t kMaxDescribedWrongAnswerCount = 10;

}  // namespace

LatencySummary summarize_latencies(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  const auto get_percentile = [&](std::size_t percent) {
    const std::size_t rank = ((samples.size() * percent) + 99) / 100;
    return std::chrono::duration<double, std::milli>(samples[rank - 1]).count();
  };
  return {samples.size(), get_percentile(50), get_percentile(90), get_percentile(99),
          get_percentile(100)};
}

void Report::record_acknowledgement(Duration time_since_start, std::uint64_t size) {
  ++acknowledged_count;
  acknowledged_bytes += size;
  const auto second_count = static_cast<std::size_t>(time_since_start / 1s) + 1;
  acknowledged_bytes_by_second.resize(second_count);
  acknowledged_count_by_second.resize(second_count);
  acknowledged_bytes_by_second.back() += size;
  ++acknowledged_count_by_second.back();
}

void Report::record_failure(const Error& error) {
  const std::string code(get_error_code_name(error.code));
  ++failures_by_code[code];
  first_failure_by_code.try_emplace(code, error.message);
}

void Report::record_wrong_answer(std::string description) {
  if (++wrong_answer_count <= kMaxDescribedWrongAnswerCount) {
    first_wrong_answers.push_back(std::move(description));
  }
}

}  // namespace blobpool::bench
