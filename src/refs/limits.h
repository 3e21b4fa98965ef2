#pragma once

#include <cstddef>
#include <cstdint>

#include "blobpool/bytes.h"

namespace blobpool {

/// The sizes that shape a namespace's head, log and checkpoint.
struct LogLimits {
  /// Inline batches above this size move to a segment. A follower of the target load reaches it
  /// every 6 s, so spills add a sixth to its PUTs.
  std::uint64_t spill_size = 64 * kKiB;
  /// A batch that would grow the inline log past this size is uploaded before the head write. A
  /// head must still be writable within a lease when a storm leaves it 100 KB/s.
  std::uint64_t max_inline_size = 192 * kKiB;
  /// Bounds the blobs that a head carries, for the same reason.
  std::uint64_t max_carried_size = 256 * kKiB;
  /// A checkpoint object up to this size stays inside the head.
  std::uint64_t max_inline_object_size = 4 * kKiB;
  /// So does the summary of a namespace without refs, which then leaves nothing under logs/.
  std::uint64_t max_lone_summary_size = 32 * kKiB;
  /// Above this count, the smallest `merge_width` adjacent segments are merged.
  std::size_t max_segment_count = 48;
  std::size_t merge_width = 16;
  std::uint64_t max_merged_size = 16 * kMiB;
  /// A log that is shorter than this loads in one round trip, so it needs no checkpoint.
  std::uint64_t min_checkpoint_log_size = 4 * kMiB;
  /// About 3 MB a shard.
  std::size_t shard_ref_count = 32768;
  /// The log kept in memory for followers: 10 s of a burst of 10,000 parts a second.
  std::uint64_t recent_log_size = 16 * kMiB;
  /// A larger difference from a source is relinked in steps of whole tables, because a transaction
  /// takes about 1 KB of memory per change until it is durable.
  std::size_t max_atomic_change_count = 100'000;
};

}  // namespace blobpool
