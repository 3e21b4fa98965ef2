#pragma once

#include "base/concurrency.h"
#include "clickhouse/reconciler/load_queue.h"

namespace blobpool::clickhouse {

/// Makes the loads of followed tables wait for a LoadQueue. A load begins with the prefetch of its
/// parts, whose metadata must still be in memory at its ATTACH.
class ReplicaLoads {
 public:
  explicit ReplicaLoads(Runtime& runtime);

  /// Call end_load() afterwards.
  Task<> wait_for_admission(std::string pool_table, std::size_t part_count);
  /// Does nothing unless the table's load is running.
  void end_load(const std::string& pool_table);
  /// Does nothing unless the table's load is waiting.
  void prioritize_load(const std::string& pool_table);

 private:
  struct WaitingLoad {
    std::size_t part_count = 0;
    Future<bool> is_admitted;
  };

  void admit_loads();

  Runtime& runtime_;
  LoadQueue queue_;
  std::map<std::string, WaitingLoad> waiting_loads_;
};

}  // namespace blobpool::clickhouse
