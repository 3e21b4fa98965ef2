#pragma once

#include <cstddef>
#include <cstdint>

#include "blobpool/bytes.h"
#include "blobpool/time.h"
#include "format/manifest.h"

namespace blobpool {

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
  Duration progress_save_interval = 30s;
  /// Follows each incremental round with a full one on the same heads, and records the probe
  /// "gc_rounds_agree" or "gc_rounds_disagree". Off, because it costs a full round each time; it is
  /// for tests (journal/collector-index.md).
  bool verify_incremental_rounds = false;

  /// Tiny sizes, a full round in every sixth generation, and verification.
  static CollectorTuning make_minimal() {
    return {.shard_record_count = 8,
            .block_record_count = 3,
            .window_shard_count = 2,
            .sort_buffer_size = kKiB,
            .max_merge_run_count = 4,
            .max_merge_record_count = 64,
            .delete_list_key_count = 8,
            .small_pool_blob_count = 0,
            .min_indexed_chunk_size = 1,
            .full_round_interval = 6,
            .progress_save_interval = 0s,
            .verify_incremental_rounds = true};
  }
};

}  // namespace blobpool
