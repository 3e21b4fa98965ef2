#include "gc/index/index_builder.h"

#include "format/proto_conversion.h"
#include "gc/index/chunk_runs.h"
#include "gc/index/sorter.h"
#include "gc/index/table_update.h"
#include "gc/round/manifest_reader.h"

namespace blobpool::gc {
namespace {

// While one shard of changes waits for its slowest GET or for a spill, the others keep the
// scheduler's connections busy.
constexpr std::size_t kChangeShardConcurrency = 3;

/// Turns the change of a manifest's ref count into the change of its blobs' counts: 1 if it has
/// appeared, -1 if it has died, and 0 if it did both, so that only `last_seen` moves. If it stays
/// live, the change becomes empty.
bool settle_manifest(ManifestRecord& record, ManifestRecord& change) {
  const bool was_live = record.count > change.count;
  const bool is_live = record.count > 0;
  change.count = static_cast<int>(is_live) - static_cast<int>(was_live);
  if (is_live) change.last_seen = 0;
  record.last_seen = 0;
  return is_live;
}

/// A referenced blob needs no `last_seen`: the drop that releases it comes in a later round, and so
/// in a generation that is not older than any seen so far.
bool update_last_use(BlobRecord& record, BlobRecord& /*change*/) {
  record.last_seen = record.count > 0 ? 0 : std::max(record.last_seen, record.key.generation);
  return true;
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
  IndexBuilder(Job& job, const HeadSet& heads, BuildRequest request)
      : job_(job), heads_(heads), request_(std::move(request)) {}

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
    if (request_.base != nullptr) {
      CO_ASSIGN_OR_RETURN(built_.root, co_await job_.read_index_root(*request_.base));
    }
    job_.begin_phase("reading refs", heads_.size());
    // A log is short, unlike a checkpoint.
    const std::size_t concurrency = kNamespaceConcurrency * (request_.base != nullptr ? 3 : 1);
    CO_RETURN_IF_ERROR(
        co_await run_in_parallel(runtime_, heads_.size(), concurrency,
                                 [&](std::size_t index) { return mark_member(heads_[index]); }));
    for (const MemberHead& member : heads_) {
      proto::LogCursor& cursor = *built_.cursors.Add();
      cursor.set_namespace_id(std::to_underlying(member.head.namespace_id));
      cursor.set_sequence(member.head.get_sequence());
      cursor.set_is_retired(member.is_retired());
    }
    job_.begin_phase("sorting refs");
    co_return co_await ref_changes_.merge_records(
        [&](KeyRange, std::vector<ManifestRecord>& window) -> Task<Status> {
          CO_RETURN_IF_ERROR(
              co_await apply_changes(job_, built_.root.manifests, window, settle_manifest));
          std::erase_if(window, [](const ManifestRecord& change) {
            return change.count == 0 && change.last_seen == 0;
          });
          CO_RETURN_IF_ERROR(co_await write_shards<ManifestRecord>(job_, window, changes_));
          co_return Status();
        });
  }

  /// Retiring a namespace drops its refs, in the generation of its head.
  Task<Status> mark_member(const MemberHead& member) {
    const Head& head = member.head;
    if (member.is_lost() && head.generation >= get_window_start()) {
      co_return make_error(ErrorCode::corrupt,
                           "member={} was dropped with an unreadable head; collection resumes in "
                           "generation={}, when its refs have left the window",
                           member.name, head.generation + kEvidenceWindow + 1);
    }
    if (request_.base == nullptr) {
      CO_RETURN_IF_ERROR(
          co_await mark_log(member, find_sequence_before(head, get_window_start()), 0));
      if (!member.is_retired()) {
        CO_RETURN_IF_ERROR(co_await mark_refs(member, 1, 0));
      } else if (head.generation >= get_window_start()) {
        CO_RETURN_IF_ERROR(co_await mark_refs(member, 0, head.generation));
      }
    } else if (const proto::LogCursor cursor = find_base_cursor(head); !cursor.is_retired()) {
      CO_RETURN_IF_ERROR(co_await mark_log(member, cursor.sequence(), 1));
      if (member.is_retired()) CO_RETURN_IF_ERROR(co_await mark_refs(member, -1, head.generation));
    }
    job_.add_progress(1);
    co_return Status();
  }

  Task<Status> mark_refs(const MemberHead& member, std::int32_t count, Generation last_seen) {
    return scan_member_refs(job_, member, [=, this](std::vector<NamedRef> refs) -> Task<Status> {
      std::vector<ManifestRecord> changes;
      co_await job_.offload(
          [&] { append_changes(std::exchange(refs, {}), count, last_seen, changes); });
      co_return co_await ref_changes_.add_records(std::move(changes));
    });
  }

  /// `ref_weight` is 0 if the live refs are counted separately: then only the window matters.
  Task<Status> mark_log(const MemberHead& member, Sequence after_sequence,
                        std::int32_t ref_weight) {
    if (after_sequence > member.head.get_sequence()) {
      co_return make_error(ErrorCode::corrupt, "member={}: the head is older than sequence={}",
                           member.name, after_sequence);
    }
    co_return co_await scan_member_log(
        job_, member, after_sequence, [&](Batch batch) -> Task<Status> {
          if (ref_weight == 0 && batch.generation < get_window_start()) co_return Status();
          const Generation last_seen =
              runtime_.is_enforced(SafetyRule::mark_dropped_refs) ? batch.generation : 1;
          std::vector<ManifestRecord> changes;
          std::vector<BlobRecord> touched_blobs;
          for (const Transaction& transaction : batch.transactions) {
            append_changes(transaction.drops, -ref_weight, last_seen, changes);
            if (ref_weight != 0) append_changes(transaction.puts, ref_weight, 0, changes);
            for (const auto& [previous, manifest] : transaction.relocations) {
              changes.push_back(
                  ManifestRecord::from_id(previous.ref.manifest, -ref_weight, last_seen));
              if (ref_weight != 0) changes.push_back(ManifestRecord::from_id(manifest, 1, 0));
            }
            for (const BlobKey& key : transaction.touched_blobs) {
              touched_blobs.push_back({key, batch.generation});
            }
          }
          CO_RETURN_IF_ERROR(co_await ref_changes_.add_records(std::move(changes)));
          co_return co_await blob_changes_.add_records(std::move(touched_blobs));
        });
  }

  static void append_changes(const std::vector<NamedRef>& refs, std::int32_t count,
                             Generation last_seen, std::vector<ManifestRecord>& changes) {
    for (const NamedRef& named : refs) {
      changes.push_back(ManifestRecord::from_id(named.ref.manifest, count, last_seen));
    }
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
      Status status = co_await read_shards(job_, shard, changes);
      if (status) {
        status = co_await expand_manifests(job_, heads_, changes, blob_changes_, chunk_changes_);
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
      co_return co_await apply_changes(job_, built_.root.blobs, window, update_last_use);
    };
    const bool has_live_manifests = !built_.root.manifests.shards.empty();
    if (!has_live_manifests) built_.root.chunk_runs.clear();
    co_return co_await run_in_parallel(
        runtime_, has_live_manifests ? 2 : 1, 2, [&](std::size_t index) {
          return index == 0 ? blob_changes_.merge_records(apply_blob_changes)
                            : add_chunk_run(job_, chunk_changes_, built_.root.chunk_runs);
        });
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
    saved.set_is_full(request_.base == nullptr);
    *saved.mutable_cursors() = built_.cursors;
    write_message(built_.root, *saved.mutable_root());
    saved.set_is_complete(is_complete_);
    write_message(changes_, *saved.mutable_changes());
    saved.set_read_shard_count(read_shard_count_);
    CO_RETURN_IF_ERROR(co_await save_sorter(blob_changes_, *saved.mutable_blob_changes()));
    CO_RETURN_IF_ERROR(co_await save_sorter(chunk_changes_, *saved.mutable_chunk_changes()));
    CO_RETURN_IF_ERROR(co_await request_.save_round(std::move(saved)));
    saved_at_ = runtime_.get_time();
    co_return Status();
  }

  void restore_round(const proto::SavedRound& saved) {
    runtime_.record_probe("gc_round_resumed");
    built_ = {read_message(saved.root()), saved.cursors()};
    is_complete_ = saved.is_complete();
    changes_ = read_message(saved.changes());
    read_shard_count_ = saved.read_shard_count();
    for (const auto& run : saved.blob_changes()) blob_changes_.add_run(read_message(run));
    for (const auto& run : saved.chunk_changes()) chunk_changes_.add_run(read_message(run));
  }

  [[nodiscard]] Generation get_window_start() const {
    return gc::get_window_start(request_.generation);
  }

  /// A namespace that has registered since has no cursor, and retains its whole log.
  [[nodiscard]] proto::LogCursor find_base_cursor(const Head& head) const {
    const auto& cursors = request_.base->cursors();
    const auto cursor = std::ranges::find(cursors, std::to_underlying(head.namespace_id),
                                          &proto::LogCursor::namespace_id);
    return cursor == cursors.end() ? proto::LogCursor() : *cursor;
  }

  Job& job_;
  Runtime& runtime_ = job_.get_runtime();
  const HeadSet& heads_;
  BuildRequest request_;
  BuiltIndex built_;
  Sorter<ManifestRecord> ref_changes_{job_};
  Sorter<BlobRecord> blob_changes_{job_};
  Sorter<ChunkRecord> chunk_changes_{job_};
  /// The manifests to read, as settle_manifest() leaves them.
  IndexRun changes_;
  std::size_t read_shard_count_ = 0;
  bool is_complete_ = false;
  TimePoint saved_at_ = runtime_.get_time();
};

}  // namespace

Task<Result<BuiltIndex>> build_index(Job& job, const HeadSet& heads, BuildRequest request) {
  IndexBuilder builder(job, heads, std::move(request));
  co_return co_await builder.build();
}

}  // namespace blobpool::gc
