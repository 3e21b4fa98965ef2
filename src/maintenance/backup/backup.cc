#include "maintenance/backup/backup.h"

#include <ranges>

#include "format/envelope.h"
#include "gc/index/index_builder.h"
#include "gc/index/index_cursors.h"
#include "gc/index/index_damage.h"
#include "gc/round/named_packs.h"
#include "maintenance/backup/backup_state.h"
#include "maintenance/backup/consistent_heads.h"
#include "maintenance/backup/delete_hold.h"
#include "maintenance/backup/object_copier.h"
#include "maintenance/damaged_blobs.h"
#include "replication/follow/saved_gaps.h"

namespace blobpool::gc {
namespace {

// Covers 40 s of throttling.
constexpr Duration kRequestTimeout = 60s;

/// Brings a private copy of the published index up to `heads`, so that only the manifests which
/// have changed since the last round are read.
Task<Result<IndexRoot>> update_index(IndexStore& store, const State& state, const HeadSet& heads) {
  const proto::PublishedIndex& published = state.collector.index();
  CO_ASSIGN_OR_RETURN(const HistoryRelation relation,
                      co_await compare_histories(store.get_job(), published.cursors(), heads));
  const bool is_full = published.full_round_generation() == 0 ||
                       relation != HistoryRelation::continued || is_inexact(published.damage());
  BuildRequest request{
      .generation = state.pool.generation, .is_full = is_full, .published = published};
  CO_ASSIGN_OR_RETURN(BuiltIndex built, co_await build_index(store, heads, request));
  // The drop of an unreadable manifest has left its blobs counted.
  if (!is_full && is_inexact(built.damage)) {
    request.is_full = true;
    CO_ASSIGN_OR_RETURN(built, co_await build_index(store, heads, request));
  }
  if (built.damage.messages().empty()) co_return std::move(built.root);
  co_return make_error(ErrorCode::corrupt, "the pool is damaged: {}", format_damage(built.damage));
}

Task<Result<std::set<std::string>>> find_log_keys(Job& job, const HeadSet& heads) {
  std::set<std::string> keys;
  for (const MemberHead& member : heads) {
    for (const ContentKey& key : member.head.get_log_keys())
      keys.insert(make_log_key(member.head.namespace_id, key));
  }
  CO_ASSIGN_OR_RETURN(const NamedPacks packs, co_await list_named_packs(job, heads));
  if (packs.retained_bound > 0)
    co_return make_error(ErrorCode::corrupt,
                         "the pool is damaged: a checkpoint's directory is unreadable");
  keys.insert_range(packs.keys | std::views::transform(make_node_pack_key));
  co_return keys;
}

/// Copies what `member drop` has saved, unless that is damaged.
Task<Status> copy_saved_summaries(Job& source, Job& target, const PoolState& state,
                                  const HeadSet& heads) {
  std::set<NamespaceId> ids(std::from_range, state.former_members | std::views::keys);
  for (const MemberHead& member : heads) {
    if (member.is_retired()) ids.insert(member.head.namespace_id);
  }
  auto next_id = ids.begin();
  const auto copy_summary = [&](std::size_t) -> Task<Status> {
    const NamespaceId id = *next_id++;
    const Result<SummaryRecords> saved = co_await source.send_request(
        [&](RequestOptions options) { return load_saved_summary(source.get_pool(), id, options); });
    if (has_error(saved, ErrorCode::corrupt)) co_return Status();
    CO_RETURN_IF_ERROR(saved);
    if (saved->idempotency_records.empty() && saved->sequence_gaps.empty()) co_return Status();
    const PutRequest request{.key = make_saved_summary_key(id), .body = encode_summary(*saved)};
    CO_RETURN_IF_ERROR(co_await target.send_request([&](RequestOptions options) {
      return target.get_pool().get_store().put_object(request, options);
    }));
    co_return Status();
  };
  co_return co_await run_in_parallel(source.get_runtime(), ids.size(), kNamespaceConcurrency,
                                     copy_summary);
}

}  // namespace

Task<Result<BackupReport>> back_up_pool(Pool& pool, const CollectorTuning& tuning,
                                        BackupTarget target, ProgressObserver observe_progress) {
  if (pool.get_format_version() < kFormatVersion) {
    co_return make_error(ErrorCode::unsupported,
                         "the pool has format_version={}; back it up with the release that wrote "
                         "it, or after `blobpool serve` has upgraded it",
                         pool.get_format_version());
  }
  Job source(pool, tuning,
             {.observe_progress = std::move(observe_progress), .request_timeout = kRequestTimeout});
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Pool> copy,
                      co_await open_backup(pool, target.store, target.location));
  Job target_job(*copy, tuning, {.request_timeout = kRequestTimeout});
  CO_ASSIGN_OR_RETURN(PoolState started, co_await start_backup_run(target_job));
  CO_ASSIGN_OR_RETURN(const State copy_state, State::decode(started));
  ObjectCopier copier(source, target_job, target.copy_source_prefix, get_damaged_blobs(copy_state));

  std::vector<std::string> obsolete_inventory_keys;
  CO_RETURN_IF_ERROR(co_await hold_deletes(source, [&](State state) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(ConsistentHeads consistent,
                        co_await read_consistent_heads(source, state.pool));
    HeadSet& heads = consistent.heads;
    // It is at least as new as every generation that the heads name.
    CO_ASSIGN_OR_RETURN(PoolState later_state,
                        co_await source.send_request(
                            [&](RequestOptions options) { return pool.read_state(options); }));
    later_state.registrations = state.pool.registrations;

    IndexStore store(source);
    CO_ASSIGN_OR_RETURN(const IndexRoot index, co_await update_index(store, state, heads));
    CO_ASSIGN_OR_RETURN(auto log_keys, co_await find_log_keys(source, heads));
    CO_RETURN_IF_ERROR(
        co_await copier.copy_log_objects(std::move(log_keys), state.pool.generation));
    CO_RETURN_IF_ERROR(co_await copy_saved_summaries(source, target_job, later_state, heads));
    InventoryUpdate inventory(target_job, state.pool.generation);
    CO_RETURN_IF_ERROR(co_await inventory.read_previous_inventory(started));
    CO_ASSIGN_OR_RETURN(const IndexRun missing,
                        co_await copier.list_missing_blobs(store, index.blobs, inventory));
    // The inventory names each blob before it is copied, so it also covers an interrupted run.
    CO_ASSIGN_OR_RETURN(const auto roots, co_await inventory.write_roots());
    CO_ASSIGN_OR_RETURN(started, co_await set_inventory_roots(target_job, started, roots));
    obsolete_inventory_keys = inventory.list_obsolete_objects();
    CO_RETURN_IF_ERROR(co_await copier.copy_blobs(store, index, heads, missing));
    co_return co_await publish_backup_run(target_job, started, std::move(later_state),
                                          *consistent.catalog, std::move(heads));
  }));
  CO_RETURN_IF_ERROR(co_await copier.delete_obsolete_objects());
  CO_RETURN_IF_ERROR(co_await remove_obsolete_inventory(target_job, started));
  CO_RETURN_IF_ERROR(co_await copier.delete_objects(std::move(obsolete_inventory_keys)));
  BackupReport report = copier.get_report();
  report.member_count = copy->get_cached_state()->registrations.size();
  co_return report;
}

}  // namespace blobpool::gc
