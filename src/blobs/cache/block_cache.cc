#include "blobs/cache/block_cache.h"

namespace blobpool {
namespace {

// A list node, a slot of the hash table, and the control block of the bytes.
constexpr std::uint64_t kEntryOverhead = 224;

}  // namespace

std::optional<ByteChain> BlockCache::find_blocks(const BlockRun& run) {
  ByteChain content;
  for (std::uint32_t index = 0; index < run.block_count; ++index) {
    const Bytes* block = blocks_.find_value({run.chunk->hash, run.first_block + index});
    if (block == nullptr) return std::nullopt;
    content.append(*block);
  }
  return content;
}

void BlockCache::add_blocks(const BlockRun& run, const Bytes& content) {
  const std::size_t block_size = get_block_size(run.chunk->size);
  for (std::uint32_t index = 0; index < run.block_count; ++index) {
    // A slice would keep all of `content` allocated after the eviction of its other blocks.
    const Bytes block = ByteChain(content.get_slice(index * block_size, block_size)).copy_bytes();
    blocks_.insert_value({run.chunk->hash, run.first_block + index}, block,
                         block.size() + kEntryOverhead);
  }
}

}  // namespace blobpool
