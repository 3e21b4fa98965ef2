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
  /// Looks for the deletion of dropped parts, one of which is watched per commit.
  void observe_deletions();

  /// From the drop until the deletion, or until now if that has not happened.
  [[nodiscard]] Duration get_max_garbage_age() const { return max_garbage_age_; }
  [[nodiscard]] std::uint64_t get_observed_deletion_count() const { return deletion_count_; }

 private:
  SyntheticPart take_part_to_drop();
  void append_batch(Batch batch);

  const SyntheticPool& pool_;
  SeededRandomGenerator random_{1};
  std::vector<SyntheticPart> young_parts_;
  std::vector<SyntheticPart> old_parts_;
  std::uint64_t next_index_;
  std::vector<std::pair<std::string, TimePoint>> watched_blobs_;
  Duration max_garbage_age_{};
  std::uint64_t deletion_count_ = 0;
};

}  // namespace blobpool::bench
