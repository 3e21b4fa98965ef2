#include "blobs/cache/block_cache.h"

namespace blobpool {
namespace {

// A list node, a slot of the hash table, and the control block of the bytes.
constexpr std::uint64_t kEntryOverhead = 224;

}  // namespace

std::optional<ByteChain> BlockCache::find_blocks(const BlockRun& run, CacheTag tag) {
  const std::scoped_lock lock(mutex_);
  ByteChain content;
  for (std::uint32_t index = 0; index < run.block_count; ++index) {
    Block* const block = blocks_.find_value({run.chunk->hash, run.first_block + index});
    if (block == nullptr) return std::nullopt;
    block->tag = tag;
    content.append(block->content);
  }
  return content;
}

void BlockCache::add_blocks(const BlockRun& run, const Bytes& content, CacheTag tag) {
  const std::size_t block_size = get_block_size(run.chunk->size);
  for (std::uint32_t index = 0; index < run.block_count; ++index) {
    // A slice would keep all of `content` allocated after the eviction of its other blocks.
    const Bytes block = ByteChain(content.get_slice(index * block_size, block_size)).copy_bytes();
    const std::scoped_lock lock(mutex_);
    blocks_.insert_value({run.chunk->hash, run.first_block + index}, {block, tag},
                         block.size() + kEntryOverhead);
  }
}

void BlockCache::list_tags(CacheTags& tags) const {
  const std::scoped_lock lock(mutex_);
  blocks_.visit_values([&](const Block& block) { tags.insert(block.tag); });
}

void BlockCache::evict_tags(const CacheTags& tags) {
  const std::scoped_lock lock(mutex_);
  blocks_.erase_matching([&](const auto&, const Block& block) { return tags.contains(block.tag); });
}

}  // namespace blobpool
