#include "refs/runs/record_scanner.h"

#include <ranges>

#include "base/computation.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

constexpr std::uint64_t kMaxReadAheadSize = 16 * kMiB;
// About a millisecond of small sums. On a busy thread, each yield waits for all other tasks.
constexpr std::size_t kSumsPerYield = 16;

/// Returns the packs of the sums from `index` on, up to `max_size`, and advances `index` past them.
std::set<ContentKey> select_packs(const std::vector<RecordSum>& sums, std::size_t& index,
                                  std::uint64_t max_size) {
  std::set<ContentKey> keys;
  for (std::uint64_t size = 0; index < sums.size() && size <= max_size; ++index) {
    for (const RefRun& run : sums[index].runs | std::views::keys) {
      run.visit_ranges([&](const NodeRange& range) {
        if (size <= max_size && keys.insert(range.pack).second) size += range.pack_size;
      });
    }
  }
  return keys;
}

}  // namespace

Task<Result<std::vector<RefRecord>>> RecordScanner::read_page(RequestOptions options,
                                                              std::size_t record_count) {
  NodeReader reader(cache_);
  while (true) {
    RecordPage page(reader, sum_, next_part_.value(), record_count);
    if (reader.is_complete()) {
      next_part_ = page.get_next_part();
      co_return co_await run_computation(
          cache_->get_pool().get_runtime(), page.get_size(), [&] { return page.merge_records(); },
          get_worker_pool(options));
    }
    CO_RETURN_IF_ERROR(co_await reader.load_missing_packs(options));
  }
}

void RecordScanner::skip_page() {
  NodeReader reader(cache_);
  next_part_ = RecordPage(reader, sum_, next_part_.value(), 1).get_next_part();
}

Task<Status> visit_sums(std::shared_ptr<NodeCache> cache, std::vector<RecordSum> sums,
                        RequestOptions options,
                        std::function<Task<Status>(std::size_t index, RecordScanner&)> visit) {
  const std::uint64_t max_size = std::min(kMaxReadAheadSize, cache->get_capacity() / 2);
  // Pinned, because other readers can evict them before their sum is visited.
  NodePacks loaded_packs;
  for (std::size_t index = 0, loaded_count = 0; index < sums.size(); ++index) {
    if (index == loaded_count) {
      CO_ASSIGN_OR_RETURN(loaded_packs, co_await cache->load_packs(
                                            select_packs(sums, loaded_count, max_size), options));
    }
    RecordScanner scanner(cache, std::move(sums[index]));
    CO_RETURN_IF_ERROR(co_await visit(index, scanner));
    if (index % kSumsPerYield == 0) co_await cache->get_pool().get_runtime().sleep_for(0s);
  }
  co_return Status();
}

Task<Status> scan_tables(LayeredRefs refs, RequestOptions options, RefVisitor visit) {
  const auto names =
      refs.get_tables() | std::views::keys | std::ranges::to<std::vector<std::string>>();
  auto sums = refs.get_tables() | std::views::values |
              std::views::transform(RecordSum::from_table) | std::ranges::to<std::vector>();
  // Each sum alone then keeps its table's changes, until it has been read.
  refs = LayeredRefs(refs.get_cache());
  std::vector<NamedRef> page;
  CO_RETURN_IF_ERROR(co_await visit_sums(
      refs.get_cache(), std::move(sums), options,
      [&](std::size_t index, RecordScanner& scanner) -> Task<Status> {
        while (scanner.has_next_page()) {
          CO_ASSIGN_OR_RETURN(auto records, co_await scanner.read_page(options));
          for (auto& [named, weight] : records) {
            if (weight > 0) page.emplace_back(std::move(named)).table = names[index];
          }
          if (page.size() < RecordScanner::kPageRecordCount) continue;
          CO_RETURN_IF_ERROR(co_await visit(std::exchange(page, {})));
        }
        co_return Status();
      }));
  if (!page.empty()) CO_RETURN_IF_ERROR(co_await visit(std::move(page)));
  co_return Status();
}

Task<Status> expand_table_change(Pool& pool, const Transaction& transaction, RequestOptions options,
                                 std::function<Task<Status>(Transaction page)> visit) {
  BLOBPOOL_ASSERT(!transaction.attached_tables || !transaction.detached_tables);
  LayeredRefs refs(std::make_shared<NodeCache>(pool));
  transaction.visit_links(
      [&](const DirectoryLink& link, int) { refs.add_tables(*link.directory); });
  co_return co_await scan_tables(std::move(refs), options, [&](std::vector<NamedRef> named_refs) {
    Transaction page;
    (transaction.attached_tables ? page.puts : page.drops) = std::move(named_refs);
    return visit(std::move(page));
  });
}

}  // namespace blobpool
