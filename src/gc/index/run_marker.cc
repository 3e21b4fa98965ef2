#include "gc/index/run_marker.h"

#include <ranges>

#include "refs/runs/record_scanner.h"

namespace blobpool::gc {
namespace {

// Each has its own cache of node packs, and keeps one worker busy.
constexpr std::size_t kSliceCount = 4;

}  // namespace

void RunMarker::add_tables(const std::string& member_name, const TableDirectory& directory) {
  for (const StoredTable& table : directory.tables | std::views::values) {
    for (const RefRun& run : table.runs) {
      ++runs_.try_emplace({run.index.pack, run.index.offset}, run, member_name)
            .first->second.use_count;
    }
  }
}

Task<Status> RunMarker::mark_runs() {
  const auto runs = std::exchange(runs_, {}) | std::views::values | std::ranges::to<std::vector>();
  job_.begin_phase("reading refs", runs.size());
  co_return co_await run_in_parallel(
      job_.get_runtime(), kSliceCount, kSliceCount, [&](std::size_t index) {
        return mark_slice(std::span(runs)
                              .first(runs.size() * (index + 1) / kSliceCount)
                              .subspan(runs.size() * index / kSliceCount));
      });
}

Task<Status> RunMarker::mark_slice(std::span<const SharedRun> runs) {
  const auto cache = std::make_shared<NodeCache>(job_.get_pool());
  const auto mark_run = [&](const SharedRun& shared) -> Task<Status> {
    RecordScanner scanner(cache, {.runs = {{shared.run, 1}}});
    while (scanner.has_next_page()) {
      CO_ASSIGN_OR_RETURN(std::vector<RefRecord> records,
                          co_await job_.send_request(
                              [&](RequestOptions options) { return scanner.read_page(options); }));
      std::vector<ManifestRecord> changes;
      co_await job_.offload([&] {
        changes.reserve(records.size());
        for (const auto& [named, weight] : std::exchange(records, {})) {
          changes.push_back(
              ManifestRecord::from_id(named.ref.manifest, weight * shared.use_count, 0));
        }
      });
      CO_RETURN_IF_ERROR(co_await output_.refs.add_records(std::move(changes)));
    }
    co_return Status();
  };
  for (const SharedRun& shared : runs) {
    Generation generation = 0;
    shared.run.visit_ranges(
        [&](const NodeRange& range) { generation = std::max(generation, range.pack.generation); });
    CO_RETURN_IF_ERROR(output_.absorb_damage(co_await mark_run(shared), shared.member_name,
                                             get_blob_bound(generation)));
    job_.add_progress(1);
  }
  co_return Status();
}

}  // namespace blobpool::gc
