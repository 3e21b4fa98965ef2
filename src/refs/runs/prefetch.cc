#include "refs/runs/prefetch.h"

#include <ranges>

namespace blobpool {
namespace {

constexpr std::size_t kLeafPacksPerStep = 64;

// After an error, the lookups load what they need.
Task<> prefetch_packs(std::shared_ptr<NodeCache> cache, std::set<ContentKey> index_keys,
                      std::map<ContentKey, std::uint64_t> leaf_pack_sizes) {
  if (!co_await cache->load_packs(std::move(index_keys), {RequestClass::metadata})) co_return;
  for (const auto step : leaf_pack_sizes | std::views::chunk(kLeafPacksPerStep)) {
    std::set<ContentKey> keys;
    std::uint64_t size = cache->get_size();
    for (const auto& [key, pack_size] : step) {
      if (size + pack_size > cache->get_capacity() || cache->find_pack(key)) continue;
      size += pack_size;
      keys.insert(key);
    }
    if (!co_await cache->load_packs(std::move(keys), {RequestClass::background})) co_return;
  }
}

}  // namespace

void start_prefetch(const LayeredRefs& refs) {
  std::set<ContentKey> index_keys;
  std::map<ContentKey, std::uint64_t> leaf_pack_sizes;
  for (const LayeredTable& table : refs.get_tables() | std::views::values) {
    for (const RefRun& run : table.runs) {
      index_keys.insert(run.index.pack);
      for (const NodeRange& extent : run.extents) leaf_pack_sizes[extent.pack] = extent.pack_size;
    }
  }
  if (index_keys.empty()) return;
  refs.get_cache()->get_pool().get_runtime().spawn(
      prefetch_packs(refs.get_cache(), std::move(index_keys), std::move(leaf_pack_sizes)));
}

}  // namespace blobpool
