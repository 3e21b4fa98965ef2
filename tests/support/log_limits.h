#pragma once

#include "refs/limits.h"

namespace blobpool {

/// Limits that are about `divisor` times smaller, with which short runs reach every path.
inline LogLimits make_small_log_limits(std::uint32_t divisor) {
  LogLimits limits;
  if (divisor <= 1) return limits;
  limits.spill_size /= divisor;
  limits.max_inline_size /= divisor;
  limits.max_inline_object_size /= divisor;
  limits.max_segment_count = 4;
  limits.merge_width = 3;
  limits.min_checkpoint_log_size = limits.min_checkpoint_log_size / divisor / 4;
  limits.shard_ref_count = 1 + (limits.shard_ref_count / divisor / 16);
  limits.recent_log_size = limits.recent_log_size / divisor / 16;
  limits.max_atomic_change_count = 1 + (limits.max_atomic_change_count / divisor / 256);
  return limits;
}

}  // namespace blobpool
