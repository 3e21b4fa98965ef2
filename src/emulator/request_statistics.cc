#include "emulator/request_statistics.h"

#include <numeric>

#include "s3/prices.h"

namespace blobpool::emulator {

std::uint64_t RequestCounts::get_total_count() const {
  return std::reduce(requests.begin(), requests.end());
}

double RequestCounts::get_cost_usd() const {
  const std::uint64_t write_count = get_count(RequestKind::put) + get_count(RequestKind::list);
  const std::uint64_t read_count = get_count(RequestKind::get) + get_count(RequestKind::head);
  return (static_cast<double>(write_count) * s3::kWritePriceUsd) +
         (static_cast<double>(read_count) * s3::kReadPriceUsd);
}

RequestCounts& RequestCounts::operator+=(const RequestCounts& other) {
  std::ranges::transform(requests, other.requests, requests.begin(), std::plus());
  bytes_received += other.bytes_received;
  bytes_sent += other.bytes_sent;
  fault_count += other.fault_count;
  return *this;
}

void RequestStatistics::record_request(const RequestInfo& request, bool has_fault) {
  RequestCounts counts{.fault_count = has_fault ? 1U : 0U};
  counts.requests.at(std::to_underlying(request.kind)) = 1;
  add_counts(request, counts);
}

void RequestStatistics::record_bytes(const RequestInfo& request, std::uint64_t received,
                                     std::uint64_t sent) {
  if (received + sent > 0) add_counts(request, {.bytes_received = received, .bytes_sent = sent});
}

RequestReport RequestStatistics::get_report(std::string_view key_prefix) const {
  const std::scoped_lock lock(mutex_);
  RequestReport report;
  for (auto entry = by_directory_.lower_bound(key_prefix);
       entry != by_directory_.end() && entry->first.starts_with(key_prefix); ++entry) {
    for (const auto& [access_key, counts] : entry->second) {
      report.total += counts;
      report.by_access_key[access_key] += counts;
    }
  }
  return report;
}

void RequestStatistics::add_counts(const RequestInfo& request, const RequestCounts& counts) {
  const std::string_view directory = request.keys.empty() ? "" : get_key_directory(request.keys[0]);
  const std::scoped_lock lock(mutex_);
  by_directory_[directory][request.access_key] += counts;
}

}  // namespace blobpool::emulator
