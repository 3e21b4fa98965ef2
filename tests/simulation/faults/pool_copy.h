#pragma once

#include <list>

#include "simulation/simulated_cluster.h"

namespace blobpool::simulation {

/// A copy of the cluster's bucket at another location, with a process of each member on the
/// cluster's network. The Network checks that the two pools never interact.
class PoolCopy {
 public:
  /// Must outlive the cluster's script.
  explicit PoolCopy(SimulatedCluster& cluster);

  void stop();

 private:
  struct CopiedServer {
    Process& process;
    emulator::SimulatedStore store;
    Network::Transport transport;
    std::unique_ptr<Member> member;
  };

  emulator::SimulatedBucket bucket_;
  std::list<CopiedServer> servers_;
};

}  // namespace blobpool::simulation
