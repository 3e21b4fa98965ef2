#pragma once

#include <prometheus/family.h>
#include <prometheus/histogram.h>
#include <prometheus/metric_family.h>

#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "blobpool/member.h"
#include "fuse/mount.h"

namespace blobpool::server {

struct MemberTable;

using MetricFamilies = std::vector<prometheus::MetricFamily>;

/// Counts and times HTTP requests. Thread-safe.
class RequestMetrics {
 public:
  /// `interface` is "http" or "gateway".
  explicit RequestMetrics(std::string_view interface);

  /// `method` and `route` must outlive this object, and come from a fixed set.
  void record_request(std::string_view method, std::string_view route, int status,
                      Duration duration);
  [[nodiscard]] MetricFamilies collect_families() const;

 private:
  using SeriesKey = std::tuple<std::string_view, std::string_view, int>;

  prometheus::Family<prometheus::Histogram> durations_;
  std::mutex mutex_;
  /// A lookup by labels allocates, so each series is resolved once.
  std::map<SeriesKey, prometheus::Histogram*> series_;
};

struct ListenerMetrics {
  RequestMetrics api{"http"};
  RequestMetrics gateway{"gateway"};
};

/// What the member knows without a request to the store.
struct MemberObservation {
  MemberStatus status;
  /// Absent until the pool has been opened.
  std::optional<CollectorStatus> collector;
};

Task<MemberObservation> observe_member(Member& member);

MetricFamilies make_member_metrics(const MemberObservation& observation);
MetricFamilies make_mount_metrics(const fuse::MountStatus& mount);
/// The number of series does not grow with that of `tables`.
MetricFamilies make_table_metrics(std::vector<MemberTable> tables);

}  // namespace blobpool::server
