#pragma once

#include "simulation/checkers/liveness_checker.h"

namespace blobpool::simulation {

/// An operator who runs `repair` a few seconds after the pool's state has reported `member` as
/// diverged, and again for as long as it does.
class DivergenceRepairer {
 public:
  DivergenceRepairer(SimulatedCluster& cluster, LivenessChecker& liveness,
                     const MemberScenario& member);

  /// Waits until no follower is at a lost transaction and no repair runs, and then stops.
  Task<> finish_repairs();

 private:
  [[nodiscard]] bool is_diverged() const;
  Task<> poll_state();
  Task<> repair_pool(Server& server);

  SimulatedCluster& cluster_;
  LivenessChecker& liveness_;
  const MemberScenario& member_;
  std::size_t running_repair_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace blobpool::simulation
