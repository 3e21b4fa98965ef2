#pragma once

#include <vector>

#include "gc/index/sorter.h"

// Chunk hashes are uniformly random, so a round's changes would touch every shard of one table.
// They become a new run instead, which is merged with the newest runs of a similar size. Most
// chunks die young, so most records cancel out in those merges.

namespace blobpool::gc {

/// Returns a change of `count` for each chunk that is worth deduplicating.
std::vector<ChunkRecord> list_manifest_chunks(const Manifest& manifest, std::int64_t count,
                                              const CollectorTuning& tuning);

/// Adds the records of `changes` to `runs`, with filters.
Task<Status> add_chunk_run(IndexStore& store, Sorter<ChunkRecord>& changes,
                           std::vector<IndexRun>& runs);

}  // namespace blobpool::gc
