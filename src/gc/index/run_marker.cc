#include "gc/index/run_marker.h"

#include <ranges>

namespace blobpool::gc {
namespace {

// Each waits for a pack, or holds a page of about 1 MB.
constexpr std::size_t kRunConcurrency = 64;

}  // namespace

void RunMarker::add_tables(const std::string& member_name, const TableDirectory& directory) {
  for (const StoredTable& table : directory.tables | std::views::values) {
    for (const RefRun& run : table.runs) {
      RunLocation location;
      for (const NodeRange& extent : run.extents)
        location.emplace_back(extent.pack, extent.offset, extent.length);
      ++runs_.try_emplace(location, run, member_name).first->second.use_count;
    }
  }
}

Task<Status> RunMarker::mark_runs() {
  const auto runs = std::exchange(runs_, {}) | std::views::values | std::ranges::to<std::vector>();
  job_.begin_phase("reading refs", runs.size());
  const auto cache = std::make_shared<NodeCache>(job_.get_pool());
  co_return co_await run_in_parallel(
      job_.get_runtime(), runs.size(), kRunConcurrency, [&](std::size_t index) -> Task<Status> {
        const SharedRun& shared = runs[index];
        const Status status =
            co_await mark_run({cache, {.runs = {{shared.run, 1}}}}, shared.use_count);
        job_.add_progress(1);
        Generation generation = 0;
        shared.run.visit_ranges([&](const NodeRange& range) {
          generation = std::max(generation, range.pack.generation);
        });
        co_return output_.absorb_damage(status, shared.member_name, get_blob_bound(generation));
      });
}

Task<Status> RunMarker::mark_run(RecordScanner scanner, std::int32_t use_count) {
  while (scanner.has_next_page()) {
    CO_ASSIGN_OR_RETURN(std::vector<RefRecord> records,
                        co_await job_.send_request(
                            [&](RequestOptions options) { return scanner.read_page(options); }));
    std::vector<ManifestRecord> changes;
    co_await job_.offload([&] {
      changes.reserve(records.size());
      for (const auto& [named, weight] : std::exchange(records, {})) {
        changes.push_back(ManifestRecord::from_id(named.ref.manifest, weight * use_count, 0));
      }
    });
    CO_RETURN_IF_ERROR(co_await output_.refs.add_records(std::move(changes)));
  }
  co_return Status();
}

}  // namespace blobpool::gc
