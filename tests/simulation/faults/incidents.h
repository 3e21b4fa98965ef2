#pragma once

#include "simulation/checkers/liveness_checker.h"
#include "simulation/clients/workload.h"
#include "simulation/faults/divergence_repairer.h"
#include "simulation/faults/fault_injector.h"

namespace blobpool::simulation {

/// Faults that last until an operator acts, and operators' procedures of several steps. Each starts
/// from the converged state that a random run has left, and ends with every member running.
class Incidents {
 public:
  using Procedure = Task<> (Incidents::*)();
  static const std::map<std::string, Procedure> kProcedures;

  Incidents(SimulatedCluster& cluster, LivenessChecker& liveness, FaultInjector& faults,
            Workload& workload)
      : cluster_(cluster), liveness_(liveness), faults_(faults), workload_(workload) {}

  /// Runs the scenario's incident, or else a random one in some runs.
  Task<> run_random_incident();
  /// Changes a member's rules at run time, and restarts it with its unchanged configuration.
  Task<> change_follow_rules();

 private:
  Task<> damage_stopped_head();
  Task<> restore_earlier_head();
  Task<> restamp_dead_head();
  Task<> replace_dead_writer();
  Task<> lose_manifest();
  Task<> lose_blob();
  Task<> lose_head();
  Task<> erase_part();
  Task<> drop_source_of_dead_follower();
  Task<> remove_rule_of_dead_follower();
  Task<> recreate_member();
  Task<> drop_most_orphaned_parts();

  /// Returns a member that can write the first table.
  MemberScenario& draw_writer();
  [[nodiscard]] bool can_write(const MemberScenario& member, const std::string& table) const;
  /// Returns the other members that follow the first table of `source`.
  Task<std::vector<MemberScenario*>> list_followers(const MemberScenario& source);
  /// An insert into the first table, with a new name and new content.
  Write make_insert(std::size_t byte_count = 100);
  static InsertStep& get_insert(Write& write) { return std::get<InsertStep>(write.steps.front()); }
  /// Kills `follower` once it has shown a part of `source` that it could not commit. Returns its
  /// disk.
  Task<std::string> kill_with_pending_relink(MemberScenario& follower, MemberScenario& source);
  /// Restarts `follower` after such a kill. It must serve the table as soon as it is live.
  Task<> check_catch_up_before_live(MemberScenario& follower, MemberScenario& source);
  /// Fails if a follower of `own` lacks one of its refs because of a lost transaction.
  void check_lost_drops(const NamespaceHistory& own);
  /// Deletes the object, or inverts all its bytes.
  void lose_object(const std::string& key);
  /// True if every member answers peers, as a repair and an erasure require.
  [[nodiscard]] bool has_all_endpoints() const;
  /// In most runs, runs clients and injects random transient faults while `procedure` runs, and
  /// checks the recovery from them.
  Task<> run_with_faults(Task<> procedure);
  /// Repeats `call` on a running member until it succeeds, beside faults.
  Task<> run_maintenance(std::string check, std::function<Task<Status>(Maintenance&)> call);
  Task<RepairReport> repair_pool();
  /// Repairs the pool in half of the runs that allow it, and otherwise returns false.
  Task<bool> try_repair();
  /// Repeats the write until it is acknowledged.
  Task<Acknowledgement> commit_write(MemberScenario& member, Write& write);
  Task<> drop_parts(MemberScenario& member, std::vector<RefName> names);
  Task<> drop_part_everywhere(RefName name);
  /// Waits until the part's blobs are in the bucket and no head carries them.
  Task<ManifestId> wait_for_upload(const MemberScenario& member, RefName name);

  SimulatedCluster& cluster_;
  LivenessChecker& liveness_;
  FaultInjector& faults_;
  Workload& workload_;
  Recorder& recorder_ = cluster_.get_recorder();
  PoolHistory& history_ = cluster_.get_history();
  emulator::SimulatedBucket& bucket_ = cluster_.get_bucket();
  /// Runs from the loss of transactions until the end of the incident.
  std::optional<DivergenceRepairer> repairer_;
  bool has_faults_ = false;
  std::uint64_t insert_count_ = 0;
};

}  // namespace blobpool::simulation
