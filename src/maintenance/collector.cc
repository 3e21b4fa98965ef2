#include "maintenance/collector.h"

#include "gc/index/index_locator.h"
#include "gc/index/sparse_blobs.h"
#include "maintenance/control.h"
#include "maintenance/erasure/erasure.h"
#include "maintenance/fsck.h"
#include "maintenance/inspect.h"
#include "maintenance/member_drop/member_drop.h"
#include "maintenance/members.h"
#include "maintenance/repair/repair.h"
#include "maintenance/usage.h"

namespace blobpool {
namespace {

class PoolCollector final : public Collector {
 public:
  PoolCollector(Pool& pool, MemberClient& members, CollectorOptions options)
      : pool_(pool), members_(members), options_(std::move(options)) {}

  Task<Result<CollectionResult>> collect_garbage(CollectionOptions options) override {
    if (options.is_erasure && !options.is_dry_run) {
      return runtime_.call(
          gc::erase_dropped_bytes(shared_, leader_, members_, options_.tuning, std::move(options)));
    }
    return runtime_.call(options.is_dry_run
                             ? preview_collection(std::move(options))
                             : gc::request_collection(shared_, leader_, std::move(options)));
  }

  Task<Result<CollectorStatus>> get_collector_status() override {
    return runtime_.call(gc::read_status(shared_, leader_));
  }

  Task<Result<CollectorStatus>> get_cached_collector_status() override {
    const auto get_status = [this]() -> Task<Result<CollectorStatus>> {
      co_return gc::get_cached_status(shared_, leader_);
    };
    co_return co_await runtime_.call(get_status());
  }

  Task<Status> configure_collector(CollectorSettings settings) override {
    return runtime_.call(gc::change_settings(shared_, settings));
  }

  Task<Result<CheckReport>> check_pool(CheckOptions options) override {
    return runtime_.call(
        run_scan<CheckReport>(std::move(options.observe_progress),
                              [this, is_deep = options.is_deep](gc::IndexStore& store) {
                                return gc::check_pool(store, shared_, is_deep);
                              }));
  }

  Task<Result<RepairReport>> repair_pool(RepairOptions options) override {
    return runtime_.call(
        run_scan<RepairReport>(options.observe_progress, [this, options](gc::IndexStore& store) {
          return gc::repair_pool(store, shared_, members_, options);
        }));
  }

  Task<Result<PoolUsage>> measure_usage(ProgressObserver observe_progress) override {
    return runtime_.call(run_scan<PoolUsage>(std::move(observe_progress), gc::measure_usage));
  }

  Task<Result<std::vector<MemberInfo>>> list_members() override {
    return runtime_.call(gc::list_members(pool_));
  }

  Task<Result<DroppedMember>> drop_members(MemberDropOptions options) override {
    return runtime_.call(gc::drop_members(pool_, options_.tuning, members_, std::move(options)));
  }

  Task<Result<std::string>> inspect_object(std::string key) override {
    return runtime_.call(gc::inspect_object(pool_, std::move(key)));
  }

  [[nodiscard]] bool is_leader() const override { return leader_.is_leading(); }
  ChunkLocator& get_chunk_locator() override { return locator_; }

  Task<std::vector<Hash>> select_shared_chunks(std::vector<Hash> hashes) override {
    return locator_.select_shared_chunks(std::move(hashes));
  }

  Task<Generation> wait_for_index(Generation generation) override {
    const auto get_generation = [this] {
      return shared_.get_cached()->collector.index().generation();
    };
    co_await shared_.get_change_condition().wait_until(
        [&] { return get_generation() > generation; });
    co_return get_generation();
  }

  bool is_repacking_due() override {
    const auto state = shared_.get_cached();
    const proto::PublishedIndex& index = state->collector.index();
    // Each round quarantines every blob of a backup that can be updated. A repacked blob would free
    // nothing there, and an update cannot delete it before the original has passed its generation.
    const bool is_updatable_backup =
        !state->pool.backup_state.empty() && index.quarantine().bound() > index.generation();
    return !is_updatable_backup && gc::is_repacking_due(state->collector, options_.tuning);
  }

  Task<Result<gc::SparseBlobs>> select_sparse_blobs() override {
    gc::Job job(pool_, options_.tuning);
    gc::IndexStore store(job);
    co_return co_await gc::select_sparse_blobs(store, shared_.get_cached()->collector);
  }

  Task<> resign_leadership(TimePoint deadline) override {
    leader_.resign_leadership();
    co_await shared_.get_change_condition().wait_until([&] { return !leader_.is_stepping_down(); },
                                                       deadline);
  }

 private:
  Task<Result<CollectionResult>> preview_collection(CollectionOptions options) {
    const auto permit = co_await scan_lock_.acquire(1);
    if (options.is_erasure) {
      CO_RETURN_IF_ERROR(
          co_await gc::erase_dropped_bytes(shared_, leader_, members_, options_.tuning, options));
      options.is_full = true;
    }
    co_return co_await gc::preview_collection(shared_, options_.tuning, std::move(options));
  }

  template <typename Report>
  Task<Result<Report>> run_scan(ProgressObserver observe_progress,
                                std::function<Task<Result<Report>>(gc::IndexStore&)> scan) {
    const auto permit = co_await scan_lock_.acquire(1);
    gc::Job job(pool_, options_.tuning, {.observe_progress = std::move(observe_progress)});
    gc::IndexStore store(job);
    Result<Report> report = co_await scan(store);
    co_await store.release_memory();
    co_return report;
  }

  Pool& pool_;
  MemberClient& members_;
  Runtime& runtime_ = pool_.get_runtime();
  CollectorOptions options_;
  /// Scans and dry runs run one at a time, which bounds their memory.
  Semaphore scan_lock_{runtime_, 1};
  gc::SharedState shared_{pool_};
  gc::Leader leader_{shared_, options_};
  gc::IndexLocator locator_{shared_, options_.tuning};
};

}  // namespace

std::unique_ptr<Collector> Collector::create(Pool& pool, MemberClient& members,
                                             CollectorOptions options) {
  return std::make_unique<PoolCollector>(pool, members, std::move(options));
}

}  // namespace blobpool
