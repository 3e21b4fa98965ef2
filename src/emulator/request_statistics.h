#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>
#include <mutex>
#include <utility>

#include "emulator/request.h"

namespace blobpool::emulator {

struct RequestCounts {
  /// Attempts, refused ones included, by RequestKind.
  std::array<std::uint64_t, kRequestKindNames.size()> requests{};
  std::uint64_t bytes_received = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t fault_count = 0;

  [[nodiscard]] std::uint64_t get_count(RequestKind kind) const {
    return requests.at(std::to_underlying(kind));
  }
  [[nodiscard]] std::uint64_t get_total_count() const;
  /// At the request prices of S3 Standard.
  [[nodiscard]] double get_cost_usd() const;
  RequestCounts& operator+=(const RequestCounts& other);
};

struct RequestReport {
  RequestCounts total;
  std::map<std::string, RequestCounts> by_access_key;
};

/// Counts requests by access key and by the directory of their first key. Thread-safe.
class RequestStatistics {
 public:
  void record_request(const RequestInfo& request, bool has_fault);
  void record_bytes(const RequestInfo& request, std::uint64_t received, std::uint64_t sent);

  /// `key_prefix` is empty or a directory.
  [[nodiscard]] RequestReport get_report(std::string_view key_prefix = {}) const;

 private:
  void add_counts(const RequestInfo& request, const RequestCounts& counts);

  mutable std::mutex mutex_;
  absl::btree_map<std::string, std::map<std::string, RequestCounts>> by_directory_;
};

}  // namespace blobpool::emulator
