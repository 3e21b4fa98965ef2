#include "gc/index/ref_marker.h"

#include <set>

#include "gc/index/index_damage.h"
#include "refs/runs/record_scanner.h"

namespace blobpool::gc {
namespace {

// A log is short, unlike a checkpoint.
constexpr std::size_t kLogConcurrency = 3 * kNamespaceConcurrency;
// About 1 ms on a worker, against 50 us for handing it over.
constexpr std::size_t kConvertedChangeCount = 4096;

void append_changes(const std::vector<NamedRef>& refs, std::int32_t count, Generation last_seen,
                    std::vector<ManifestRecord>& changes) {
  for (const NamedRef& named : refs) {
    changes.push_back(ManifestRecord::from_id(named.ref.manifest, count, last_seen));
  }
}

/// The pool is at most one generation ahead of a head that commits.
Generation get_blob_bound(const LogEntry& entry) { return entry.generation + 2; }

/// Turns consecutive batches of one log into changes.
class LogMarker {
 public:
  /// `ref_weight` is 0 if the live refs are counted separately: then only the window matters.
  LogMarker(Job& job, MarkOutput output, Generation window_start, std::int32_t ref_weight)
      : job_(job), output_(output), window_start_(window_start), ref_weight_(ref_weight) {}

  /// Advances `sequence` past the batches that it has marked, also if it fails.
  Task<Status> mark_batches(const MemberHead& member, Sequence& sequence) {
    const Status status =
        co_await scan_member_log(job_, member, sequence, [&](Batch batch) -> Task<Status> {
          sequence = batch.get_last_sequence();
          for (const Transaction& transaction : batch.transactions) {
            change_count_ += 1 + transaction.get_change_count();
            if (!transaction.changes_whole_tables()) continue;
            CO_RETURN_IF_ERROR(co_await mark_tables(transaction, batch.generation));
          }
          batches_.push_back(std::move(batch));
          if (change_count_ < kConvertedChangeCount) co_return Status();
          co_return co_await flush_batches();
        });
    CO_RETURN_IF_ERROR(co_await flush_batches());
    co_return status;
  }

 private:
  /// Marks attached or detached tables as if a batch put or dropped each page of their refs.
  Task<Status> mark_tables(const Transaction& transaction, Generation generation) {
    if (ref_weight_ == 0 && (transaction.attached_tables || generation < window_start_)) {
      co_return Status();
    }
    co_return co_await expand_table_change(
        job_.get_pool(), transaction, Job::kBulkOptions, [&](Transaction page) {
          change_count_ += page.get_change_count();
          batches_.emplace_back(generation).transactions.push_back(std::move(page));
          return flush_batches();
        });
  }

  Task<Status> flush_batches() {
    CO_RETURN_IF_ERROR(job_.check_active());
    if (std::exchange(change_count_, 0) == 0) co_return Status();
    std::vector<ManifestRecord> refs;
    std::vector<BlobRecord> blobs;
    co_await job_.offload([&] {
      for (const Batch& batch : std::exchange(batches_, {})) convert_batch(batch, refs, blobs);
    });
    CO_RETURN_IF_ERROR(co_await output_.refs.add_records(std::move(refs)));
    co_return co_await output_.blobs.add_records(std::move(blobs));
  }

  void convert_batch(const Batch& batch, std::vector<ManifestRecord>& refs,
                     std::vector<BlobRecord>& blobs) const {
    if (ref_weight_ == 0 && batch.generation < window_start_) return;
    const Generation last_seen = marks_dropped_refs_ ? batch.generation : 1;
    for (const Transaction& transaction : batch.transactions) {
      append_changes(transaction.drops, -ref_weight_, last_seen, refs);
      if (ref_weight_ != 0) append_changes(transaction.puts, ref_weight_, 0, refs);
      for (const auto& [previous, manifest] : transaction.relocations) {
        refs.push_back(ManifestRecord::from_id(previous.ref.manifest, -ref_weight_, last_seen));
        if (ref_weight_ != 0) refs.push_back(ManifestRecord::from_id(manifest, ref_weight_, 0));
      }
      for (const BlobKey& key : transaction.touched_blobs) blobs.push_back({key, batch.generation});
    }
  }

  Job& job_;
  MarkOutput output_;
  Generation window_start_;
  std::int32_t ref_weight_;
  bool marks_dropped_refs_ = job_.get_runtime().is_enforced(SafetyRule::mark_dropped_refs);
  std::vector<Batch> batches_;
  std::size_t change_count_ = 0;
};

class NamespaceMarker {
 public:
  NamespaceMarker(Job& job, MarkRequest request, MarkOutput output)
      : job_(job), request_(request), output_(output) {}

  /// A scan that fails has counted an unknown share of its refs, so the pass is repeated without
  /// it.
  Task<Status> mark_all(const HeadSet& heads) {
    const std::size_t concurrency =
        request_.base_cursors != nullptr ? kLogConcurrency : kNamespaceConcurrency;
    while (true) {
      job_.begin_phase("reading refs", heads.size());
      const std::size_t failed_count = failed_scans_.size();
      CO_RETURN_IF_ERROR(co_await run_in_parallel(
          job_.get_runtime(), heads.size(), concurrency, [&](std::size_t index) -> Task<Status> {
            CO_RETURN_IF_ERROR(co_await mark_member(heads[index]));
            job_.add_progress(1);
            co_return Status();
          }));
      if (failed_scans_.size() == failed_count) co_return Status();
      output_.refs.clear_records();
    }
  }

 private:
  /// Retiring a namespace drops its refs, in the generation of its head.
  Task<Status> mark_member(const MemberHead& member) {
    const Head& head = member.head;
    if (member.damage) co_return record_damage(member.damage->error, get_namespace_bound(head));
    if (request_.base_cursors == nullptr) {
      CO_RETURN_IF_ERROR(co_await mark_log(member, find_sequence_before(head, window_start_), 0));
      if (!member.is_retired()) co_return co_await mark_live_refs(member);
      if (head.generation >= window_start_) co_return co_await mark_retired_refs(member, 0);
      co_return Status();
    }
    const proto::LogCursor& cursor = find_index_cursor(*request_.base_cursors, head.namespace_id);
    if (cursor.is_retired()) co_return Status();
    CO_RETURN_IF_ERROR(co_await mark_log(member, cursor.sequence(), 1));
    if (member.is_retired()) co_return co_await mark_retired_refs(member, -1);
    co_return Status();
  }

  /// Without the checkpoint, only the refs that the log after it has put are counted.
  Task<Status> mark_live_refs(const MemberHead& member) {
    const Head& head = member.head;
    if (failed_scans_.contains(head.namespace_id)) {
      return mark_log(member, head.checkpoint.sequence, 1);
    }
    const auto next_entry =
        std::ranges::upper_bound(head.log, head.checkpoint.sequence, {}, &LogEntry::last_sequence);
    return mark_refs(member, 1, 0,
                     next_entry == head.log.end() ? get_namespace_bound(head)
                                                  : get_entry_bound(head, *next_entry));
  }

  Task<Status> mark_retired_refs(const MemberHead& member, std::int32_t count) {
    if (failed_scans_.contains(member.head.namespace_id)) co_return Status();
    co_return co_await mark_refs(member, count, member.head.generation,
                                 get_namespace_bound(member.head));
  }

  Task<Status> mark_refs(const MemberHead& member, std::int32_t count, Generation last_seen,
                         Generation damage_bound) {
    const Result<SummaryRecords> summary =
        co_await scan_member_refs(job_, member, [&](std::vector<NamedRef> refs) -> Task<Status> {
          std::vector<ManifestRecord> changes;
          co_await job_.offload(
              [&] { append_changes(std::exchange(refs, {}), count, last_seen, changes); });
          co_return co_await output_.refs.add_records(std::move(changes));
        });
    if (summary) co_return Status();
    failed_scans_.insert(member.head.namespace_id);
    co_return record_damage(summary.error(), damage_bound);
  }

  /// After damage it reads the remaining segments one by one, to skip only the unreadable ones.
  Task<Status> mark_log(const MemberHead& member, Sequence sequence, std::int32_t ref_weight) {
    BLOBPOOL_ASSERT(member.head.has_log_after(sequence));
    LogMarker marker(job_, output_, window_start_, ref_weight);
    Status status = co_await marker.mark_batches(member, sequence);
    if (status || !is_damage_error(status.error())) co_return status;
    for (const LogEntry& entry : member.head.log) {
      if (entry.last_sequence <= sequence) continue;
      const MemberHead excerpt{member.name,
                               {.namespace_id = member.head.namespace_id, .log = {entry}}};
      status = co_await marker.mark_batches(excerpt, sequence);
      if (!status) {
        CO_RETURN_IF_ERROR(record_damage(status.error(), get_entry_bound(member.head, entry)));
      }
      sequence = entry.last_sequence;
    }
    co_return Status();
  }

  /// Returns the error instead, unless it is damage.
  Status record_damage(const Error& error, Generation bound) {
    if (!is_damage_error(error)) return std::unexpected(error);
    add_unreadable_object(output_.damage, bound, error.message);
    add_overcount(output_.damage, bound);
    return {};
  }

  [[nodiscard]] Generation get_namespace_bound(const Head& head) const {
    return find_index_cursor(request_.cursors, head.namespace_id).changed_generation() + 1;
  }

  [[nodiscard]] Generation get_entry_bound(const Head& head, const LogEntry& entry) const {
    return std::min(get_blob_bound(entry), get_namespace_bound(head));
  }

  Job& job_;
  MarkRequest request_;
  MarkOutput output_;
  Generation window_start_ = get_window_start(request_.generation);
  std::set<NamespaceId> failed_scans_;
};

}  // namespace

Task<Status> mark_namespaces(Job& job, const HeadSet& heads, MarkRequest request,
                             MarkOutput output) {
  NamespaceMarker marker(job, request, output);
  co_return co_await marker.mark_all(heads);
}

}  // namespace blobpool::gc
