#pragma once

#include <optional>

#include "simulation/checkers/liveness_checker.h"
#include "simulation/faults/pool_copy.h"
#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// Injects a random subset of the kinds of faults, at random times.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  /// Injects faults for the scenario's `fault_duration`, and then ends them all. Afterwards every
  /// member has a running process, but requests that were stalled may still land.
  Task<> run();

  /// The same for `duration`, at a higher rate, and without the faults that change an object or
  /// drop a member.
  Task<> run_transient_faults(Duration duration);

  /// After run(), waits until no request that a fault has affected can land any more.
  Task<> wait_for_faulted_requests(LivenessChecker& liveness);

 private:
  struct WeightedFault {
    void (FaultInjector::*inject)() = nullptr;
    std::size_t weight = 1;
    bool is_transient = true;
  };
  static const std::vector<WeightedFault> kFaults;

  Task<> inject_faults(Duration duration, double mean_interval_seconds);
  void add_error_rule();
  void add_delay_rule();
  void add_late_write_rule();
  void block_uploads();
  void add_listing_rule();
  void add_body_rule();
  void refuse_connections();
  void add_network_fault();
  void pause_process();
  void pause_collector();
  void crash_process();
  void stop_engine();
  void crash_all_processes();
  void shut_down_process();
  void start_duplicate();
  void shift_clock();
  void hide_last_batch();
  void drop_member();
  void damage_manifest();
  void damage_metadata();
  void copy_head_in_place();
  void copy_pool();

  /// Flips a bit in `range`, and later restores the object, as an operator would from a backup.
  void damage_object(const std::string& key, std::optional<ByteRange> range);
  void add_store_rule(emulator::FaultRule rule);
  /// Has a random scope, probability and duration.
  emulator::FaultRule draw_store_rule(emulator::FaultKind kind);
  /// Calls `fault` with a random process, between two of its handlers.
  void interrupt_process(std::function<void(Server&)> fault);
  /// A negative `offset` suspends the process for that long, as in a virtual machine.
  void shift_monotonic_clock(Server& server, Duration offset);
  /// Kills, pauses or suspends the process, for up to twice `duration`.
  void stop_process(Server& server, Duration duration);
  void restart_later(Server& server);
  /// With the disk of `previous`, with an older one, or with an empty one.
  void restart_member(Server& previous);
  /// Runs `action` after `delay`, or when the faults end if that is earlier.
  void schedule_action(Duration delay, std::function<void()> action);
  /// From much shorter than a head write to several leases and generations.
  Duration draw_fault_duration();
  /// Returns nullptr if no process is running.
  Server* draw_server();
  void end_faults();

  SimulatedCluster& cluster_;
  RandomGenerator& random_;
  Recorder& recorder_;
  std::vector<std::size_t> fault_mix_;
  /// The delay of each store rule, by the end of that rule.
  std::multimap<TimePoint, Duration> rule_delays_;
  /// No injected stall lasts longer. The delays of overlapping rules add up.
  TimePoint stall_end_time_;
  TimePoint end_time_;
  std::size_t pending_drop_count_ = 0;
  bool has_omitted_keys_ = false;
  std::optional<PoolCopy> pool_copy_;
};

}  // namespace blobpool::simulation
