#pragma once

#include "simulation/checkers/liveness_checker.h"

namespace blobpool::simulation {

/// An operator who runs `repair` a few seconds after the pool's state has reported `member` as
/// diverged, and again for as long as it does. After a refusal, the operator drops the member.
class DivergenceRepairer {
 public:
  DivergenceRepairer(SimulatedCluster& cluster, LivenessChecker& liveness, MemberScenario& member);

  /// Waits until no follower is at a lost transaction and no repair runs, and then stops.
  Task<> finish_repairs();

 private:
  [[nodiscard]] bool is_diverged() const;
  Task<> poll_state();
  Task<> repair_pool(Server& server);
  /// Fails unless the model confirms the reason that `error` gives.
  void check_refusal(const Error& error);
  /// Drops the member, and starts a new one with its name.
  Task<> replace_member();

  SimulatedCluster& cluster_;
  LivenessChecker& liveness_;
  MemberScenario& member_;
  const NamespaceHistory& namespace_ = *cluster_.get_history().find_namespace(member_.name);
  std::size_t running_repair_count_ = 0;
  bool is_refused_ = false;
  bool is_stopped_ = false;
};

}  // namespace blobpool::simulation
