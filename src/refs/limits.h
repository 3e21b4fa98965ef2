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
  /// head must still be writable within a lease at a bandwidth of 100 KB/s.
  std::uint64_t max_inline_size = 192 * kKiB;
  /// Bounds the blobs that a head carries, together with its inline log beyond `spill_size`. It
  /// holds the parts of 16 inserts of 44 KB.
  std::uint64_t max_carried_size = 768 * kKiB;
  /// Bounds the memory of the packs whose PUTs run while their commits queue.
  std::uint64_t max_deferred_size = 4 * kMiB;
  /// A checkpoint object up to this size stays inside the head.
  std::uint64_t max_inline_object_size = 4 * kKiB;
  /// So does the summary of a namespace without refs, which then leaves nothing under logs/.
  std::uint64_t max_lone_summary_size = 32 * kKiB;
  /// Above this count, the smallest `merge_width` adjacent segments are merged.
  std::size_t max_segment_count = 48;
  std::size_t merge_width = 16;
  /// A merge writes its bytes again, which for larger segments costs more than their entries in
  /// heads.
  std::uint64_t max_merged_size = 4 * kMiB;
  /// A checkpoint follows this many bytes of the member's own transactions. Each of its followers'
  /// checkpoints repeats half as many, on average.
  std::uint64_t min_checkpoint_log_size = 3 * kMiB / 2;
  /// Bounds the log that a start replays, and the changes in memory: about 120,000.
  std::uint64_t max_tail_size = 8 * kMiB;
  /// A lookup decodes one leaf, in about 30 us.
  std::size_t leaf_record_count = 64;
  /// A cache miss reads one pack, whose transfer takes a tenth of the request's latency.
  std::size_t node_pack_size = 255 * kKiB;
  /// The member also limits it to a part of its memory.
  std::uint64_t max_node_cache_size = 16 * kGiB;
  /// From this many refs on, followers and snapshots name existing runs. Fewer are copied, which
  /// takes fewer requests.
  std::uint64_t min_shared_ref_count = 4096;
  /// The log kept in memory for followers: 10 s of a burst of 10,000 parts a second.
  std::uint64_t recent_log_size = 16 * kMiB;
  /// A larger difference from a source is relinked in steps of whole tables, because a transaction
  /// takes about 1 KB of memory per change until it is durable.
  std::size_t max_atomic_change_count = 100'000;
  /// Likewise for the parts that a restore compares. Its steps have a tenth of this size.
  std::size_t max_atomic_restore_part_count = 100'000;

  /// Replaces `max_inline_size` for a batch that clients wait for, while head writes are fast and
  /// carry no blob. At 100 KB/s, two such heads still fit in the default lease.
  [[nodiscard]] std::uint64_t get_max_burst_size() const { return 4 * max_inline_size; }
};

}  // namespace blobpool
