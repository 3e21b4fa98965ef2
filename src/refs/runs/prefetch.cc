#include "refs/runs/prefetch.h"

#include <ranges>

#include "base/errors.h"

namespace blobpool {
namespace {

constexpr std::size_t kPrefetchConcurrency = 48;

struct PrefetchPlan {
  std::set<ContentKey> index_keys;
  /// One range of each pack, those with indexes first.
  std::vector<NodeRange> packs;
};

Task<Status> prefetch_pack(NodeCache& cache, NodeRange range, bool needs_file) {
  const auto has_capacity = [&] {
    return cache.get_size() + range.pack_size <= cache.get_capacity();
  };
  if (!needs_file && !has_capacity()) co_return Status();
  Bytes payload;
  if (const std::shared_ptr<NodePack> cached = cache.find_pack(range.pack)) {
    payload = cached->payload;
  } else {
    CO_ASSIGN_OR_RETURN(payload,
                        co_await cache.fetch_payload(range.pack, {RequestClass::background}));
    if (has_capacity()) cache.add_pack(range.pack, payload);
  }
  if (needs_file) co_await cache.get_files().write_payload(range.pack.hash, payload);
  co_return Status();
}

// After an error, the lookups load what they need.
Task<> run_prefetch(std::shared_ptr<NodeCache> cache, PrefetchPlan plan) {
  Runtime& runtime = cache->get_pool().get_runtime();
  const auto is_current = cache->begin_prefetch();
  if (!co_await cache->load_packs(plan.index_keys, {RequestClass::metadata}) || !is_current()) {
    co_return;
  }
  const NodeFiles& files = cache->get_files();
  std::set<Hash> absent_files;
  std::uint64_t size = 0;
  for (const NodeRange& range : plan.packs) {
    size += range.pack_size;
    if (size <= files.capacity) absent_files.insert(range.pack.hash);
  }
  for (const Hash& hash : co_await files.retain_objects(absent_files)) absent_files.erase(hash);
  std::ignore = co_await run_in_parallel(
      runtime, plan.packs.size(), kPrefetchConcurrency, [&](std::size_t index) -> Task<Status> {
        const NodeRange& range = plan.packs[index];
        if (!is_current()) co_return Status();
        co_return co_await prefetch_pack(*cache, range, absent_files.contains(range.pack.hash));
      });
}

}  // namespace

void start_prefetch(const LayeredRefs& refs) {
  PrefetchPlan plan;
  std::map<ContentKey, NodeRange> leaf_packs;
  for (const LayeredTable& table : refs.get_tables() | std::views::values) {
    for (const RefRun& run : table.runs) {
      if (plan.index_keys.insert(run.index.pack).second) plan.packs.push_back(run.index);
      for (const NodeRange& extent : run.extents) leaf_packs.emplace(extent.pack, extent);
    }
  }
  plan.packs.append_range(leaf_packs | std::views::values);
  refs.get_cache()->get_pool().get_runtime().spawn(run_prefetch(refs.get_cache(), std::move(plan)));
}

}  // namespace blobpool
