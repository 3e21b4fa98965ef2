#include "gc/index/index_builder.h"

#include "base/when_all.h"
#include "format/proto_conversion.h"
#include "gc/index/chunk_runs.h"
#include "gc/index/ref_marker.h"
#include "gc/index/table_update.h"
#include "gc/round/manifest_reader.h"

namespace blobpool::gc {
namespace {

// While one shard of changes waits for its slowest GET or for a spill, the others keep the
// scheduler's connections busy.
constexpr std::size_t kChangeShardConcurrency = 3;

/// Only damage explains the drop of something that the index has not counted.
template <IndexRecord Record>
Status check_count(const Record& record, const proto::IndexDamage& damage) {
  const BlobKey& key = record.get_shard_key();
  if (record.count >= 0 || key.generation < damage.retained_bound()) return {};
  return make_error(ErrorCode::corrupt, "the pool index has a negative count for key={}",
                    make_blob_key(key));
}

/// Turns the change of a manifest's ref count into the change of its blobs' counts: 1 if it has
/// appeared, -1 if it has died, and 0 if it did both, so that only `last_seen` moves. If it stays
/// live, the change becomes empty.
bool update_liveness(ManifestRecord& record, const ManifestRecord& previous,
                     ManifestRecord& change) {
  const bool is_live = record.count > 0;
  change.count = static_cast<int>(is_live) - static_cast<int>(previous.count > 0);
  if (is_live) change.last_seen = 0;
  record.last_seen = 0;
  return is_live;
}

/// A referenced blob needs no last use: the drop that releases it comes in a later round, and so in
/// a generation that is not older than any seen so far. A full build cannot tell since when a blob
/// is partly referenced, and assumes the earliest time.
void update_last_use(BlobRecord& record, const BlobRecord& previous, bool is_full) {
  record.last_seen = std::max(record.last_seen, record.key.generation);
  if (record.count <= 0) {
    record.count = record.coverage = 0;
  } else if (record.is_fully_referenced()) {
    record.last_seen = 0;
  } else if (is_full || previous.last_seen > 0) {
    record.last_seen = std::max(previous.last_seen, record.key.generation);
  }
}

template <IndexRecord Record>
Task<Status> save_sorter(Sorter<Record>& sorter,
                         google::protobuf::RepeatedPtrField<proto::IndexRun>& runs) {
  CO_RETURN_IF_ERROR(co_await sorter.spill_buffer());
  write_messages(sorter.get_runs(), runs);
  co_return Status();
}

class IndexBuilder {
 public:
  IndexBuilder(IndexStore& store, const HeadSet& heads, BuildRequest request)
      : store_(store), heads_(heads), request_(std::move(request)) {}

  Task<Result<BuiltIndex>> build() {
    if (request_.saved_round) {
      restore_round(*request_.saved_round);
    } else {
      CO_RETURN_IF_ERROR(co_await update_manifest_table());
    }
    if (!is_complete_) {
      CO_RETURN_IF_ERROR(co_await read_changed_manifests());
      CO_RETURN_IF_ERROR(co_await update_blob_and_chunk_tables());
      is_complete_ = true;
      CO_RETURN_IF_ERROR(co_await save_round_if_due());
    }
    built_.read_manifest_count = changes_.get_record_count();
    co_return std::move(built_);
  }

 private:
  Task<Status> update_manifest_table() {
    const proto::PublishedIndex& published = request_.published;
    if (!request_.is_full) {
      CO_ASSIGN_OR_RETURN(built_.root, co_await store_.read_index_root(published));
      built_.damage = published.damage();
    } else if (const Status status = co_await copy_unreferenced_blobs();
               !status && !is_damage_error(status.error())) {
      co_return status;
    }
    built_.cursors = advance_cursors(published.cursors(), heads_, request_.generation);
    CO_RETURN_IF_ERROR(co_await mark_namespaces(
        job_, heads_,
        {request_.generation, request_.is_full ? nullptr : &published.cursors(), built_.cursors},
        {ref_changes_, blob_changes_, built_.damage}));
    job_.begin_phase("sorting refs");
    co_return co_await ref_changes_.merge_records(
        [&](KeyRange, std::vector<ManifestRecord>& window) { return apply_ref_changes(window); });
  }

  /// Otherwise a listing would have to find them again, and it may omit keys.
  Task<Status> copy_unreferenced_blobs() {
    CO_ASSIGN_OR_RETURN(IndexRoot root, co_await store_.read_index_root(request_.published));
    std::erase_if(root.blobs.shards,
                  [](const IndexShard& shard) { return !shard.oldest_last_seen; });
    co_return co_await scan_run<BlobRecord>(
        store_, root.blobs, {}, [&](KeyRange, std::vector<BlobRecord>& records) -> Task<Status> {
          co_await job_.offload([&] {
            std::erase_if(records, [](const BlobRecord& blob) { return blob.count > 0; });
          });
          co_return co_await blob_changes_.add_records(records);
        });
  }

  Task<Status> apply_ref_changes(std::vector<ManifestRecord>& changes) {
    CO_RETURN_IF_ERROR(co_await apply_changes(
        store_, built_.root.manifests, changes,
        [this](auto& record, const auto& previous, auto& change) -> Result<bool> {
          RETURN_IF_ERROR(check_count(record, built_.damage));
          return update_liveness(record, previous, change);
        }));
    CO_RETURN_IF_ERROR(co_await blob_changes_.add_records(co_await job_.offload([&] {
      std::erase_if(changes, [](const ManifestRecord& change) {
        return change.count == 0 && change.last_seen == 0;
      });
      return take_self_contained_changes(changes, job_.get_tuning());
    })));
    CO_RETURN_IF_ERROR(co_await write_shards<ManifestRecord>(store_, changes, changes_));
    co_return Status();
  }

  Task<Status> read_changed_manifests() {
    job_.begin_phase("reading manifests", changes_.get_record_count());
    for (const IndexShard& shard : std::span(changes_.shards).first(read_shard_count_)) {
      job_.add_progress(shard.record_count);
    }
    CO_RETURN_IF_ERROR(co_await save_round_if_due());
    while (read_shard_count_ < changes_.shards.size()) {
      CO_RETURN_IF_ERROR(
          co_await run_in_parallel(runtime_, kChangeShardConcurrency, kChangeShardConcurrency,
                                   [&](std::size_t) { return read_change_shards(); }));
      CO_RETURN_IF_ERROR(co_await save_round_if_due());
    }
    co_return Status();
  }

  /// Returns at the end, or when a save is due. A save requires that no shard is partly read.
  Task<Status> read_change_shards() {
    while (read_shard_count_ < changes_.shards.size()) {
      const auto shard = std::span(changes_.shards).subspan(read_shard_count_++, 1);
      std::vector<ManifestRecord> changes;
      Status status = co_await read_shards(store_, shard, changes);
      if (status) {
        status = co_await expand_manifests(job_, heads_, changes,
                                           {blob_changes_, chunk_changes_, built_.damage});
      }
      // The concurrent calls must not continue with a round that has failed.
      if (!status) read_shard_count_ = changes_.shards.size();
      if (!status || is_save_due()) co_return status;
    }
    co_return Status();
  }

  Task<Status> update_blob_and_chunk_tables() {
    job_.begin_phase("writing the index", blob_changes_.get_record_count());
    const auto apply_blob_changes = [&](KeyRange, std::vector<BlobRecord>& window) -> Task<Status> {
      job_.add_progress(window.size());
      return apply_changes(store_, built_.root.blobs, window,
                           [this](auto& record, const auto& previous, auto&) -> Result<bool> {
                             RETURN_IF_ERROR(check_count(record, built_.damage));
                             update_last_use(record, previous, request_.is_full);
                             return true;
                           });
    };
    co_return co_await when_all(runtime_, blob_changes_.merge_records(apply_blob_changes),
                                update_chunk_runs());
  }

  Task<Status> update_chunk_runs() {
    if (!built_.root.manifests.shards.empty()) {
      co_return co_await add_chunk_run(store_, chunk_changes_, built_.root.chunk_runs);
    }
    built_.root.chunk_runs.clear();
    co_return Status();
  }

  [[nodiscard]] bool is_save_due() const {
    return request_.save_round &&
           runtime_.get_time() >= saved_at_ + job_.get_tuning().progress_save_interval;
  }

  Task<Status> save_round_if_due() {
    if (!is_save_due()) co_return Status();
    // The round of an empty pool must leave no object behind.
    if (changes_.shards.empty() && built_.root.get_object_keys().empty()) co_return Status();
    proto::SavedRound saved;
    saved.set_generation(request_.generation);
    saved.set_is_full(request_.is_full);
    *saved.mutable_cursors() = built_.cursors;
    *saved.mutable_damage() = built_.damage;
    write_message(built_.root, *saved.mutable_root());
    saved.set_is_complete(is_complete_);
    write_message(changes_, *saved.mutable_changes());
    saved.set_read_shard_count(read_shard_count_);
    CO_RETURN_IF_ERROR(co_await save_sorter(blob_changes_, *saved.mutable_blob_changes()));
    CO_RETURN_IF_ERROR(co_await save_sorter(chunk_changes_, *saved.mutable_chunk_changes()));
    CO_ASSIGN_OR_RETURN(const ContentKey key,
                        co_await store_.write_message(ObjectType::saved_round, std::move(saved)));
    CO_RETURN_IF_ERROR(co_await request_.save_round(key));
    saved_at_ = runtime_.get_time();
    co_return Status();
  }

  void restore_round(const proto::SavedRound& saved) {
    runtime_.record_probe("gc_round_resumed");
    built_ = {read_message(saved.root()), saved.cursors(), saved.damage()};
    is_complete_ = saved.is_complete();
    changes_ = read_message(saved.changes());
    read_shard_count_ = saved.read_shard_count();
    for (const auto& run : saved.blob_changes()) blob_changes_.add_run(read_message(run));
    for (const auto& run : saved.chunk_changes()) chunk_changes_.add_run(read_message(run));
  }

  IndexStore& store_;
  Job& job_ = store_.get_job();
  Runtime& runtime_ = job_.get_runtime();
  const HeadSet& heads_;
  BuildRequest request_;
  BuiltIndex built_;
  Sorter<ManifestRecord> ref_changes_{store_};
  Sorter<BlobRecord> blob_changes_{store_};
  Sorter<ChunkRecord> chunk_changes_{store_};
  /// The manifests to read, as update_liveness() leaves them.
  IndexRun changes_;
  std::size_t read_shard_count_ = 0;
  bool is_complete_ = false;
  TimePoint saved_at_ = runtime_.get_time();
};

}  // namespace

Task<Result<BuiltIndex>> build_index(IndexStore& store, const HeadSet& heads,
                                     BuildRequest request) {
  IndexBuilder builder(store, heads, std::move(request));
  co_return co_await builder.build();
}

}  // namespace blobpool::gc
