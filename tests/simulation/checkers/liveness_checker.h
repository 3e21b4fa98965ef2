#pragma once

#include "simulation/clients/client.h"

namespace blobpool::simulation {

inline constexpr Duration kRecoveryTimeout = 30s;
inline constexpr Duration kConvergenceTimeout = 30s;

struct TimeoutOptions {
  /// Counts the delays of background workers as if `max_offload_delay` were at most 20 ms.
  bool scales_offload_delays = false;
  /// How often the timeout restarts while the collector's deletes make progress.
  int max_extension_count = 0;
};

/// The checks of a pool without faults. Each reports a violation if it fails, and runs on the
/// cluster's runtime.
class LivenessChecker {
 public:
  explicit LivenessChecker(SimulatedCluster& cluster) : cluster_(cluster) {}

  /// Within 30 s and without a restart, every member is live and serves a write and a read.
  Task<> check_recovery();
  Task<> check_recovery_of(MemberScenario& member);
  /// A repeated call completes each promotion that a fault has interrupted.
  Task<> complete_promotions();
  /// Every follower commits all that its sources have, and every part reads back right.
  Task<> check_convergence();
  /// The same holds after every process is killed and restarted, and fsck finds no problem.
  Task<> check_cold_restart(bool has_empty_disks);
  /// Repacking bounds the dead space in the blobs that refs reach.
  Task<> check_dead_space();
  /// Once everything is dropped, no blob, segment or index remains, and no transaction is written.
  Task<> check_reclamation();

  /// Faults are injected until `time`, so no timeout starts earlier.
  void set_fault_end_time(TimePoint time) { fault_end_time_ = std::max(fault_end_time_, time); }
  /// Polls until `find_unmet_condition` returns an empty string, or reports that string after
  /// `timeout`.
  Task<> wait_until(std::string check, Duration timeout,
                    std::function<Task<std::string>()> find_unmet_condition,
                    TimeoutOptions options = {});
  /// The same for a wait that includes the collector's deletes. The timeout restarts while they
  /// make progress.
  Task<> wait_for_collector(std::string check,
                            std::function<Task<std::string>()> find_unmet_condition);
  /// Returns nullptr if no process of the member is live.
  Task<Server*> find_live_server(MemberScenario& member);
  /// Waits until `operation` has succeeded on the live process of each member.
  Task<> run_on_members(std::string check, Duration timeout,
                        std::function<Task<Status>(Server&)> operation);
  Task<> run_on_member(MemberScenario& member, std::string check, Duration timeout,
                       std::function<Task<Status>(Server&)> operation);
  Task<> wait_until_converged();
  /// Reports the result of `find_unmet_condition` unless it is empty within `max_count`
  /// generations.
  Task<> wait_for_generations(std::string check, Generation max_count,
                              std::function<std::string()> find_unmet_condition);
  /// Kills every process of the member, and returns the disk of the one that was live.
  Task<std::string> kill_member(MemberScenario& member);
  /// Kills the member and drops it from the pool, after a promotion of `new_writer`.
  Task<> drop_member(MemberScenario& member, MemberScenario& new_writer);
  Task<> delete_snapshots();
  /// Ends a pause or a rate limit of the collector.
  Task<> resume_collector();
  /// The generations in which the collector must delete any garbage that is in the bucket now.
  [[nodiscard]] Generation get_reclamation_bound() const;

 private:
  Task<Status> write_and_read(Server& server);
  /// Members that have the same refs under a name show the same content.
  Task<> check_agreement();
  Task<Status> drop_everything(Server& server);
  /// Without `is_complete`, ignores the blobs that only a full round can find.
  [[nodiscard]] std::string find_garbage(bool is_complete) const;

  SimulatedCluster& cluster_;
  TimePoint fault_end_time_;
  std::uint64_t write_count_ = 0;
};

}  // namespace blobpool::simulation
