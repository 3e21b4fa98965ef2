#pragma once

#include "refs/limits.h"

namespace blobpool {

/// Limits that are about `divisor` times smaller, with which short runs reach every path.
inline LogLimits make_small_log_limits(std::uint32_t divisor) {
  LogLimits limits;
  if (divisor <= 1) return limits;
  limits.spill_size /= divisor;
  limits.max_inline_size /= divisor;
  limits.max_carried_size = std::max(4 * kKiB, limits.max_carried_size / divisor);
  limits.max_inline_object_size /= divisor;
  limits.max_segment_count = 4;
  limits.merge_width = 3;
  limits.min_checkpoint_log_size = limits.min_checkpoint_log_size / divisor / 4;
  limits.max_tail_size = 2 * limits.min_checkpoint_log_size;
  limits.leaf_record_count = 3;
  limits.node_pack_size = 2 * kKiB;
  limits.max_node_cache_size = 4 * kMiB / divisor;
  limits.recent_log_size = limits.recent_log_size / divisor / 16;
  limits.max_atomic_change_count = 1 + (limits.max_atomic_change_count / divisor / 256);
  return limits;
}

}  // namespace blobpool
