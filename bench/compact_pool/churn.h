#pragma once

#include <vector>

#include "base/random.h"
#include "synthetic_pool.h"

namespace blobpool::bench {

/// Commits merges to the loader's namespace, as a writer would. Each puts one part and drops one:
/// mostly a young one, and now and then one of any age.
class Churn {
 public:
  Churn(const SyntheticPool& pool, const PoolShape& shape);

  void commit_merges(std::uint64_t count);
  /// Returns the time since the drop of the oldest part that has not been deleted. One part per
  /// commit is watched.
  Duration measure_garbage_age();

 private:
  SyntheticPart take_part_to_drop();
  void append_batch(Batch batch);

  const SyntheticPool& pool_;
  SeededRandomGenerator random_{1};
  std::vector<SyntheticPart> young_parts_;
  std::vector<SyntheticPart> old_parts_;
  std::uint64_t next_index_;
  std::vector<std::pair<std::string, TimePoint>> watched_blobs_;
};

}  // namespace blobpool::bench
