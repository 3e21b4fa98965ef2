#include "gc/index/log_marker.h"

#include "base/safety_rule.h"
#include "refs/log/log_reader.h"
#include "refs/runs/record_scanner.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kSegmentConcurrency = 128;
// Stored bytes in flight. Their decompressed form and their changes take about five times as much.
constexpr std::uint64_t kMaxReadSize = 64 * kMiB;

}  // namespace

void LogMarker::add_log(const MemberHead& member, Sequence after_sequence,
                        Sequence counted_sequence) {
  const std::vector<LogEntry>& log = member.head.log;
  const std::span entries(
      std::ranges::upper_bound(log, after_sequence, {}, &LogEntry::last_sequence), log.end());
  double total_size = 1;
  for (const LogEntry& entry : entries) total_size += static_cast<double>(entry.segment.size);
  double position = 0;
  for (const LogEntry& entry : entries) {
    segments_.push_back({&member, &entry, after_sequence, counted_sequence, position});
    position += static_cast<double>(entry.segment.size) / total_size;
  }
}

Task<Status> LogMarker::mark_logs() {
  job_.begin_phase("reading logs", segments_.size());
  // Followers log the same refs at about the same time. In this order their changes meet in the
  // sorter's buffer, and combine before it spills.
  std::ranges::stable_sort(segments_, {}, &Segment::position);
  Semaphore read_size(job_.get_runtime(), kMaxReadSize);
  co_return co_await run_in_parallel(
      job_.get_runtime(), segments_.size(), kSegmentConcurrency,
      [&](std::size_t index) -> Task<Status> {
        const Segment& segment = segments_[index];
        const auto permit = co_await read_size.acquire(segment.entry->segment.size);
        const Status status = co_await mark_segment(segment);
        job_.add_progress(1);
        co_return output_.absorb_damage(status, segment.member->name,
                                        get_blob_bound(segment.entry->generation));
      });
}

Task<Status> LogMarker::mark_segment(const Segment& segment) {
  CO_ASSIGN_OR_RETURN(Bytes content, co_await job_.send_request([&](RequestOptions options) {
    return read_log_object(job_.get_pool(), segment.member->head.namespace_id,
                           segment.entry->segment, options);
  }));
  CO_ASSIGN_OR_RETURN(Changes changes, co_await job_.offload([&] {
    return decode_changes(segment, std::exchange(content, {}));
  }));
  CO_RETURN_IF_ERROR(co_await output_.refs.add_records(std::move(changes.refs)));
  CO_RETURN_IF_ERROR(co_await output_.blobs.add_records(std::move(changes.blobs)));
  for (Batch& batch : changes.table_changes)
    CO_RETURN_IF_ERROR(co_await mark_table_change(segment, batch));
  co_return Status();
}

// A decoded batch takes eight times its stored size, so only one exists at a time.
Result<LogMarker::Changes> LogMarker::decode_changes(const Segment& segment,
                                                     const Bytes& content) const {
  Changes changes;
  const auto add_change = [&](const ManifestId& id, std::int32_t count, Generation last_seen) {
    if (count != 0 || last_seen != 0)
      changes.refs.push_back(ManifestRecord::from_id(id, count, last_seen));
  };
  ASSIGN_OR_RETURN(const std::vector<Bytes> encoded_batches, decode_segment(content));
  for (const Bytes& encoded : encoded_batches) {
    ASSIGN_OR_RETURN(const Batch batch, decode_batch(encoded));
    if (batch.get_last_sequence() <= segment.after_sequence) continue;
    const std::int32_t weight = batch.get_last_sequence() > segment.counted_sequence ? 1 : 0;
    const Generation last_seen = get_last_seen(batch);
    for (const Transaction& transaction : batch.transactions) {
      for (const NamedRef& drop : transaction.drops)
        add_change(drop.ref.manifest, -weight, last_seen);
      for (const NamedRef& put : transaction.puts) add_change(put.ref.manifest, weight, 0);
      for (const auto& [previous, manifest] : transaction.relocations) {
        add_change(previous.ref.manifest, -weight, last_seen);
        add_change(manifest, weight, 0);
      }
      for (const BlobKey& key : transaction.touched_blobs) {
        if (batch.generation >= min_last_seen_) changes.blobs.push_back({key, batch.generation});
      }
      if (transaction.changes_whole_tables()) {
        changes.table_changes.push_back(
            {.generation = batch.generation, .transactions = {transaction}});
      }
    }
  }
  return changes;
}

Task<Status> LogMarker::mark_table_change(const Segment& segment, Batch& batch) {
  Pool& pool = job_.get_pool();
  CO_RETURN_IF_ERROR(
      co_await load_directories(pool, segment.member->head.namespace_id, batch, Job::kBulkOptions));
  const Transaction& transaction = batch.transactions.front();
  const bool is_counted = transaction.sequence > segment.counted_sequence;
  if (transaction.attached_tables) {
    if (is_counted) runs_.add_tables(segment.member->name, *transaction.attached_tables->directory);
    co_return Status();
  }
  // Only the sum of a table's runs tells which refs are dropped now, and not long ago.
  co_return co_await expand_table_change(
      pool, transaction, Job::kBulkOptions, [&](Transaction page) {
        return output_.add_refs(job_, std::move(page.drops), is_counted ? -1 : 0,
                                get_last_seen(batch));
      });
}

Generation LogMarker::get_last_seen(const Batch& batch) const {
  if (batch.generation < min_last_seen_) return 0;
  return job_.get_runtime().is_enforced(SafetyRule::mark_dropped_refs) ? batch.generation
                                                                       : Generation(1);
}

}  // namespace blobpool::gc
