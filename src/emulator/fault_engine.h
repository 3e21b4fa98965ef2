#pragma once

#include <map>
#include <mutex>

#include "emulator/fault_rule.h"
#include "emulator/latency_profile.h"
#include "emulator/request_plan.h"
#include "emulator/service_limits.h"

namespace blobpool::emulator {

/// Decides each request's latency and faults. It has no clock, and the same seed and calls give
/// the same plans. Thread-safe.
class FaultEngine {
 public:
  FaultEngine(const LatencyProfile& latency, std::uint64_t seed)
      : latency_(latency), random_(seed) {}

  FaultId add_rule(FaultRule rule, TimePoint now);
  void remove_rule(FaultId id);
  void remove_all_rules();
  /// Also for a rule that has ended. Returns nullopt if no rule ever had this id.
  [[nodiscard]] std::optional<std::uint64_t> get_affected_count(FaultId id) const;
  void set_latency(const LatencyProfile& latency);
  [[nodiscard]] RefusalCounts get_refusal_counts() const;

  RequestPlan plan_request(const RequestInfo& request, TimePoint now);

 private:
  struct ActiveRule {
    FaultRule rule;
    TimePoint end_time;
    std::uint64_t match_count = 0;
    TokenBucket tokens;
    std::shared_ptr<SharedLink> link;
  };

  bool is_triggered(ActiveRule& active, const RequestInfo& request, TimePoint now);
  void add_fault(const ActiveRule& active, RequestPlan& plan);

  mutable std::mutex mutex_;
  LatencyProfile latency_;
  ServiceLimits limits_;
  SeededRandomGenerator random_;
  std::map<FaultId, ActiveRule> rules_;
  /// For every rule that was ever added.
  std::map<FaultId, std::uint64_t> affected_counts_;
};

}  // namespace blobpool::emulator
