#pragma once

#include <optional>
#include <span>

#include "format/index.h"

// A filter maps each hash of a shard, in order, to one of 2^13 positions per record, and stores the
// positions in an Elias-Fano code. That takes 15 bits per record, answers "absent" for all but
// 0.012% of the other hashes, and tells which block holds a match.

namespace blobpool::gc {

/// `records` is the sorted content of the shard `object`, and not empty.
proto::ChunkFilter build_chunk_filter(std::span<const ChunkRecord> records,
                                      const ContentKey& object,
                                      std::span<const std::uint32_t> block_offsets,
                                      std::size_t block_record_count);

/// Returns the blocks that hold every record of `hash`, or nullopt if there is no such record.
std::optional<ByteRange> find_chunk_blocks(const proto::ChunkFilter& filter, const Hash& hash);

}  // namespace blobpool::gc
