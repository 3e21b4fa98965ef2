#pragma once

#include <deque>
#include <list>
#include <map>

#include "simulation/checkers/liveness_checker.h"
#include "simulation/clients/client.h"

namespace blobpool::simulation {

/// Runs a few concurrent clients on every process, with a mix of operations that the seed selects.
class Workload {
 public:
  /// Clients start with each server that starts from now on.
  explicit Workload(SimulatedCluster& cluster);

  /// Clients end after their current operation.
  void stop() { is_stopped_ = true; }
  /// After stop(): starts clients that only insert, merge and read, and with `mutates_parts`
  /// mutate.
  void start_steady_load(bool mutates_parts = true);
  /// After stop(): waits until no running process has an operation in progress.
  Task<> wait_for_clients(LivenessChecker& liveness) const;

 private:
  using Action = Task<> (Workload::*)(Server&);
  struct WeightedAction {
    Action action = nullptr;
    std::size_t weight = 1;
    bool is_write = true;
  };
  static const std::vector<WeightedAction> kActions;

  /// A write whose client will repeat it, also after its process has died.
  struct RetriableWrite {
    Write write;
    /// The process of the newest attempt.
    Server* server = nullptr;
    bool is_pending = true;
  };

  void start_clients(Server& server);
  Task<> run_client(Server& server);

  Task<> insert_part(Server& server);
  Task<> insert_part_slowly(Server& server);
  Task<> insert_burst(Server& server);
  Task<> insert_shared_name(Server& server);
  Task<> merge_parts(Server& server);
  Task<> mutate_part(Server& server);
  Task<> mutate_part_concurrently(Server& server);
  Task<> drop_parts(Server& server);
  Task<> rename_part(Server& server);
  Task<> relink_part(Server& server);
  Task<> change_snapshot(Server& server);
  Task<> retry_write(Server& server);
  Task<> reuse_idempotency_key(Server& server);
  Task<> abandon_part(Server& server);
  Task<> read_part(Server& server);
  Task<> read_changes(Server& server);
  Task<> read_own_write(Server& server);
  Task<> change_follow_rules(Server& server);
  Task<> promote_member(Server& server);
  Task<> claim_table(Server& server);
  Task<> collect_garbage(Server& server);
  Task<> configure_collector(Server& server);
  Task<> change_grace_window(Server& server);
  Task<> check_pool(Server& server);

  Task<> submit_write(Server& server, std::vector<Step> steps, PartPlan plan = {});
  Task<> attempt_write(Server& server, RetriableWrite& entry);
  /// Returns up to `max_count` names of one table, as the server lists them.
  Task<std::vector<RefName>> pick_parts(Server& server, std::size_t max_count);
  InsertStep make_insert(RefName name);
  RefName make_unique_name(const std::string& table);
  PartPlan draw_plan();
  [[nodiscard]] bool has_capacity_for_refs(std::size_t ref_count) const;

  SimulatedCluster& cluster_;
  RandomGenerator& random_;
  std::vector<std::size_t> action_mix_;
  Duration mean_idle_time_;
  double repeated_content_probability_;
  double promotion_probability_;
  std::uint64_t next_number_ = 1;
  bool is_stopped_ = false;
  std::map<std::string, std::size_t> client_counts_;
  std::list<RetriableWrite> writes_;
  /// The newest of each member.
  std::map<std::string, Acknowledgement> acknowledgements_;
  std::map<std::string, std::string> feed_positions_;
};

}  // namespace blobpool::simulation
