#include "blobs/sharing/shared_loader.h"

#include "base/safety_rule.h"

namespace blobpool {

SharedLoader::SharedLoader(BlobContext& context, BlockCache& blocks, DiskCache& disk)
    : context_(context),
      blocks_(blocks),
      disk_(disk),
      loads_(context.budget.peer_reads),
      load_memory_(context.runtime, context.budget.peer_reads) {}

bool SharedLoader::may_ask_peers(const BlobKey& blob, CacheTag tag) const {
  const BlobStoreOptions& options = context_.options;
  return options.cache_peers != nullptr && options.cache_peers->has_peers() &&
         !evicted_tags_.contains(tag) &&
         !(options.find_carried_blob && options.find_carried_blob(blob));
}

Task<Result<ByteChain>> SharedLoader::fetch_item(CacheItem item) {
  if (!may_ask_peers(item.get_blob(), item.tag) ||
      !context_.options.cache_peers->is_owner_or_relay(item)) {
    co_return co_await download_item(std::move(item), CachePeers::Requester::reader);
  }
  CO_ASSIGN_OR_RETURN(const std::optional<ByteChain> content,
                      co_await load_item(std::move(item), Purpose::own_read, kNoDeadline));
  co_return content.value();
}

Task<Result<std::optional<ByteChain>>> SharedLoader::serve_item(CacheItem item, bool is_cache_only,
                                                                TimePoint deadline) {
  return load_item(std::move(item),
                   is_cache_only ? Purpose::cache_only_peer_read : Purpose::peer_read, deadline);
}

SharedLoader::BlockKey SharedLoader::make_key(const CacheItem& item, std::uint32_t index) {
  const ByteRange range = item.get_blob_range(index, 1);
  return {item.get_blob(), range.offset, range.length};
}

std::optional<SharedLoader::BlockFuture> SharedLoader::find_block(const CacheItem& item,
                                                                  std::uint32_t index) {
  if (const Load* load = loads_.find_value(make_key(item, index))) return load->content;
  if (item.manifest) return std::nullopt;
  const auto content = blocks_.find_blocks({&item.chunk, item.first_block + index, 1}, item.tag);
  if (!content) return std::nullopt;
  BlockFuture block(context_.runtime);
  block.set_value(content->flatten());
  return block;
}

bool SharedLoader::is_on_disk(const CacheItem& item, std::uint32_t index) {
  const BlockRun block{&item.chunk, item.first_block + index, 1};
  return !item.manifest && disk_.may_have_blocks({&block, 1});
}

Task<Result<std::optional<ByteChain>>> SharedLoader::load_item(CacheItem item, Purpose purpose,
                                                               TimePoint deadline) {
  std::vector<BlockFuture> blocks;
  while (blocks.size() < item.block_count) {
    const auto index = static_cast<std::uint32_t>(blocks.size());
    if (std::optional<BlockFuture> block = find_block(item, index)) {
      blocks.push_back(*std::move(block));
      continue;
    }
    std::uint32_t end_index = index + 1;
    while (end_index < item.block_count && !find_block(item, end_index) &&
           is_on_disk(item, end_index) == is_on_disk(item, index)) {
      ++end_index;
    }
    CacheItem missing_item = item;
    missing_item.first_block += index;
    missing_item.block_count = end_index - index;
    CO_ASSIGN_OR_RETURN(const auto started_blocks, start_load(std::move(missing_item), purpose));
    blocks.append_range(started_blocks);
  }
  ByteChain content;
  for (const BlockFuture& block : blocks) {
    if (!co_await block.wait(deadline)) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(Bytes bytes, block.get_value());
    content.append(std::move(bytes));
  }
  co_return content;
}

Result<std::vector<SharedLoader::BlockFuture>> SharedLoader::start_load(CacheItem item,
                                                                        Purpose purpose) {
  // A future, a list node, and a slot of the hash table.
  constexpr std::uint64_t kEntryOverhead = 384;
  if (purpose == Purpose::cache_only_peer_read && !is_on_disk(item, 0)) {
    return make_error(ErrorCode::not_found, "the item is not cached");
  }
  // The member's own reads hold read memory.
  std::optional<Semaphore::Permit> memory =
      purpose == Purpose::own_read ? Semaphore::Permit()
                                   : load_memory_.try_acquire(item.get_blob_range().length);
  if (!memory) {
    return make_error(ErrorCode::overloaded, "loads for peers occupy all of peer_reads={} bytes",
                      context_.budget.peer_reads);
  }
  std::vector<BlockFuture> blocks;
  for (std::uint32_t index = 0; index < item.block_count; ++index) {
    loads_.insert_value(make_key(item, index), {blocks.emplace_back(context_.runtime), item.tag},
                        item.get_blob_range(index, 1).length + kEntryOverhead);
  }
  context_.runtime.spawn(run_load(std::move(item), purpose, blocks, *std::move(memory)));
  return blocks;
}

Task<> SharedLoader::run_load(CacheItem item, Purpose purpose, std::vector<BlockFuture> blocks,
                              [[maybe_unused]] Semaphore::Permit memory) {
  std::optional<Bytes> cached;
  if (!item.manifest) cached = co_await disk_.read_blocks({item.get_run()}, item.tag);
  Result<Bytes> content = cached.value_or(Bytes());
  if (!cached) content = co_await download_item(item, CachePeers::Requester::owner_or_relay);
  if (!content) {
    for (std::uint32_t index = 0; index < item.block_count; ++index) {
      loads_.erase_value(make_key(item, index));
      blocks[index].set_value(content);
    }
    co_return;
  }
  // The caller of an own read fills the caches.
  if (!cached && !item.manifest && purpose != Purpose::own_read) {
    disk_.add_blocks(item.get_run(), *content, item.tag);
  }
  // A slice would keep all of `content` allocated after the eviction of its other blocks.
  const auto copy_blocks = [&] {
    std::vector<Bytes> copies;
    for (std::uint32_t index = 0; index < item.block_count; ++index) {
      const ByteRange range = item.get_blob_range(index, 1);
      const std::uint64_t offset = range.offset - item.get_blob_range().offset;
      copies.push_back(ByteChain(content->get_slice(offset, range.length)).copy_bytes());
    }
    return copies;
  };
  const std::vector<Bytes> copies =
      co_await context_.run_computation(content->size() / kChecksumSpeedFactor, copy_blocks);
  for (std::size_t index = 0; index < blocks.size(); ++index)
    blocks[index].set_value(copies[index]);
}

Task<Result<Bytes>> SharedLoader::download_item(CacheItem item, CachePeers::Requester requester) {
  if (!may_ask_peers(item.get_blob(), item.tag)) return read_store(std::move(item));
  return context_.options.cache_peers->fetch_item(std::move(item), requester,
                                                  std::bind_front(&SharedLoader::read_store, this));
}

Task<Result<Bytes>> SharedLoader::read_store(CacheItem item) {
  const auto verify_content = [&](Bytes content) -> Task<Result<Bytes>> {
    if (item.manifest || context_.runtime.is_enforced(SafetyRule::verify_reads)) {
      CO_RETURN_IF_ERROR(co_await context_.run_computation(
          content.size() / kChecksumSpeedFactor, [&] { return item.verify_content(content); }));
    }
    co_return content;
  };
  co_return co_await context_.read_blob_range(item.get_blob(), item.get_blob_range(),
                                              verify_content);
}

void SharedLoader::list_tags(CacheTags& tags) const {
  loads_.visit_values([&](const Load& load) { tags.insert(load.tag); });
}

void SharedLoader::evict_tags(const CacheTags& tags) {
  loads_.erase_matching([&](const auto&, const Load& load) { return tags.contains(load.tag); });
  if (!tags.empty()) evicted_tags_ = tags;
}

}  // namespace blobpool
