#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "blobpool/bytes.h"
#include "blobpool/task.h"
#include "blobpool/time.h"
#include "format/manifest.h"

namespace blobpool {

struct IndexRoot;
namespace gc {
class IndexStore;
struct MemberHead;
}  // namespace gc

/// Sizes and schedules that tests and the simulator shrink, to reach rare paths in short runs.
struct CollectorTuning {
  /// About 700 KB: a round rewrites a whole shard for one change, and 100 million blobs make an
  /// index root of 1 MB.
  std::size_t shard_record_count = 16'384;
  /// The records of a shard that a deduplication lookup reads: about 12 KB.
  std::size_t block_record_count = 256;
  /// How many shards are merged, or compared with a listing, at a time.
  std::size_t window_shard_count = 64;
  /// A sorter writes its buffer out at this size. A round has at most four buffers.
  std::size_t sort_buffer_size = 96 * kMiB;
  /// A merge holds up to two shards of each run in memory. 100 million blobs make about 100 runs;
  /// a larger sort takes more than one pass.
  std::size_t max_merge_run_count = 128;
  /// The largest merge of chunk runs in an incremental round: about 3 s of work.
  std::size_t max_merge_record_count = 3'000'000;
  /// About 10 s of deletes, which a new leader may repeat.
  std::size_t delete_list_key_count = 131'072;
  /// Below this many blobs a complete listing takes fewer requests than a partial one.
  std::size_t small_pool_blob_count = 8'000;
  std::uint32_t min_indexed_chunk_size = kMinDeduplicatedChunkSize;
  /// In generations: one day at the default grace window.
  std::uint64_t full_round_interval = 288;
  /// The most work that a change of leader repeats. A save interrupts the reads for about 2 s.
  Duration progress_save_interval = 60s;
  /// In generations: how long a blob may stay partly referenced before it is repacked. It bounds
  /// the copying at one rewrite of each such blob per hour, at the default grace window.
  std::uint64_t erasure_delay = 12;
  /// The chunks that a deep check or a repair holds at a time. A member lowers it to fit its limit.
  std::uint64_t max_chunk_read_size = 256 * kMiB;
  /// If set, it sees the index of each incremental round that has met no damage, before the sweep.
  std::function<Task<Status>(gc::IndexStore&, const std::vector<gc::MemberHead>&, const IndexRoot&,
                             Generation)>
      observe_incremental_index;
};

}  // namespace blobpool
