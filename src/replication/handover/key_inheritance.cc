#include "replication/handover/key_inheritance.h"

#include <ranges>

#include "base/log.h"
#include "blobpool/transaction.h"
#include "refs/head/head_store.h"
#include "refs/log/log_reader.h"
#include "refs/state/namespace_state.h"
#include "replication/follow/dropped_source.h"

namespace blobpool {
namespace {

using RecordList = std::vector<IdempotencyRecord>;

/// Returns the kInheritedKeyWindow of `records` that ends at `last_sequence`, or for zero at the
/// last.
RecordList select_recent_keys(RecordList records, Sequence last_sequence) {
  std::erase_if(records, [&](const IdempotencyRecord& record) {
    return last_sequence > 0 && record.sequence > last_sequence;
  });
  if (records.empty()) return records;
  const auto start_time = records.back().committed_at - kInheritedKeyWindow;
  std::erase_if(records, [&](const auto& record) { return record.committed_at < start_time; });
  return records;
}

/// The collector can have freed the versions of the dropped namespace `id` that `own` has not seen.
/// Their keys would acknowledge a retry whose parts no member has. See make_saved_summary_key() for
/// `saved`.
RecordList select_applied_keys(RecordList records, const NamespaceSummary& own, NamespaceId id,
                               const SummaryRecords& saved) {
  const SequenceGap unseen_tail{get_last_seen_sequence(own, id), saved.own_change_sequence};
  // The retry of a transaction that `own` has applied to one of its tables must have no effect.
  std::map<Sequence, bool> is_seen_by_sequence;
  for (const auto& [table, version] : saved.table_versions)
    is_seen_by_sequence[version.sequence] |= own.has_seen(table, version);
  std::erase_if(records, [&](const IdempotencyRecord& record) {
    // An inherited key has the sequence of an acceptance, and not that of its parts.
    if (record.is_inherited) return false;
    const auto entry = is_seen_by_sequence.find(record.sequence);
    return unseen_tail.contains(record.sequence) ||
           (entry != is_seen_by_sequence.end() && !entry->second);
  });
  return records;
}

/// Adds to `saved` the versions of the newest transactions with a key, unless the log is damaged.
Task<Status> add_logged_versions(Pool& pool, const Head& head, SummaryRecords& saved) {
  constexpr std::uint64_t kMaxScanSize = 8 * kMiB;
  Sequence after_sequence = head.get_sequence();
  for (std::uint64_t size = 0; const LogEntry& entry : head.log | std::views::reverse) {
    size += entry.segment.size;
    if (size > kMaxScanSize) break;
    after_sequence = entry.first_sequence - 1;
  }
  const auto add_batch = [&](Batch batch, Bytes) -> Task<Status> {
    for (const Transaction& transaction : batch.transactions) {
      if (!transaction.idempotency) continue;
      for (std::set<std::string_view> tables; const NamedRef& put : transaction.puts) {
        if (!is_hidden_table(put.table) && tables.insert(put.table).second)
          saved.table_versions.push_back({put.table, {head.namespace_id, transaction.sequence}});
      }
    }
    co_return Status();
  };
  const Status status =
      co_await read_batches(pool, head, after_sequence, {RequestClass::metadata}, add_batch);
  co_return !status && status.error().is_transient() ? status : Status();
}

Task<Result<SummaryRecords>> make_saved_summary(Pool& pool, const Head& head,
                                                const NamespaceSummary& summary) {
  SummaryRecords records = summary.to_records();
  SummaryRecords saved{.idempotency_records =
                           select_recent_keys(std::move(records.idempotency_records), 0)};
  saved.sequence_gaps = std::move(records.sequence_gaps);
  saved.own_change_sequence = get_last_seen_sequence(summary, head.namespace_id);
  if (saved.idempotency_records.empty()) co_return saved;
  CO_RETURN_IF_ERROR(co_await add_logged_versions(pool, head, saved));
  co_return saved;
}

/// Returns the old writer's head, with an unconfirmed batch only if that has the handover.
Task<Result<Head>> read_old_head(Pool& pool, const Handover& handover) {
  CO_ASSIGN_OR_RETURN(EffectiveHead current, co_await read_head(pool, handover.old_namespace_id,
                                                                pool.make_request_options()));
  if (current.head.get_sequence() < handover.sequence) current.accept_batch();
  co_return std::move(current.head);
}

Task<Result<NamespaceSummary>> load_recent_summary(Pool& pool, Head head) {
  if (std::vector<CheckpointShard>& shards = head.checkpoint.idempotency_shards; !shards.empty()) {
    const auto start_time = shards.back().last_committed_at - kInheritedKeyWindow;
    std::erase_if(shards, [&](const auto& shard) { return shard.last_committed_at < start_time; });
  }
  return load_summary(pool, std::move(head), {RequestClass::metadata}, /*has_all_keys=*/true);
}

Task<Result<RecordList>> load_recent_keys(Pool& pool, const Handover& handover,
                                          const NamespaceSummary& own) {
  CO_ASSIGN_OR_RETURN(const Head head, co_await read_old_head(pool, handover));
  const Result<NamespaceSummary> summary = co_await load_recent_summary(pool, head);
  if (has_error(summary, ErrorCode::unproven)) {
    CO_ASSIGN_OR_RETURN(const Head next, co_await read_old_head(pool, handover));
    if (next.get_log_keys() == head.get_log_keys()) {
      co_return make_error(ErrorCode::corrupt, "{}", summary.error().message);
    }
  }
  CO_RETURN_IF_ERROR(summary);
  RecordList records =
      select_recent_keys(summary->to_records().idempotency_records, handover.sequence);
  if (head.state != HeadState::retired) co_return records;
  CO_ASSIGN_OR_RETURN(const auto saved, co_await make_saved_summary(pool, head, *summary));
  co_return select_applied_keys(std::move(records), own, head.namespace_id, saved);
}

/// Returns none if the namespace was dropped without any.
Task<Result<RecordList>> load_saved_keys(Pool& pool, NamespaceId id, Sequence last_sequence,
                                         const NamespaceSummary& own) {
  CO_ASSIGN_OR_RETURN(SummaryRecords saved,
                      co_await load_saved_summary(pool, id, {RequestClass::metadata}));
  co_return select_applied_keys(
      select_recent_keys(std::move(saved.idempotency_records), last_sequence), own, id, saved);
}

Task<Result<RecordList>> load_namespace_keys(Pool& pool, const Handover& handover,
                                             const NamespaceSummary& own) {
  const NamespaceId id = handover.old_namespace_id;
  const std::shared_ptr<const PoolState> state = pool.get_cached_state();
  if (state->find_registration(id) != nullptr) {
    const Result<RecordList> logged = co_await load_recent_keys(pool, handover, own);
    if (logged || logged.error().is_transient()) co_return logged;
    // The collector frees the log of a dropped member before it removes the registration.
    CO_ASSIGN_OR_RETURN(RecordList saved,
                        co_await load_saved_keys(pool, id, handover.sequence, own));
    if (saved.empty()) co_return logged;
    co_return saved;
  }
  // The member had left the pool's state before the handover.
  if (id == NamespaceId{}) co_return RecordList();
  co_return co_await load_saved_keys(pool, id, handover.sequence, own);
}

/// Includes the keys of the old writer's earlier namespaces, whose tables the handover covers too.
Task<Result<RecordList>> load_writer_keys(Pool& pool, const Handover& handover,
                                          const NamespaceSummary& own) {
  std::map<NamespaceId, std::string> dropped_members = pool.get_cached_state()->former_members;
  for (const Registration& member : pool.get_cached_state()->registrations) {
    if (member.is_dropped) dropped_members.emplace(member.namespace_id, member.name);
  }
  CO_ASSIGN_OR_RETURN(RecordList records, co_await load_namespace_keys(pool, handover, own));
  for (const auto& [id, name] : dropped_members) {
    if (name != handover.old_writer || id == handover.old_namespace_id) continue;
    const Result<RecordList> saved = co_await load_saved_keys(pool, id, handover.sequence, own);
    if (!saved && saved.error().is_transient()) co_return saved;
    if (saved) records.append_range(*saved);
  }
  // Sequences follow the store's clock, so they order the keys of different namespaces.
  std::ranges::stable_sort(records, {}, &IdempotencyRecord::sequence);
  co_return select_recent_keys(std::move(records), 0);
}

}  // namespace

Task<Status> save_recent_keys(Pool& pool, Head head) {
  const Result<NamespaceSummary> summary = co_await load_recent_summary(pool, head);
  // If an object is missing because the head has changed, the retirement fails its condition.
  if (has_error(summary, ErrorCode::corrupt) || has_error(summary, ErrorCode::unproven))
    co_return Status();
  CO_RETURN_IF_ERROR(summary);
  CO_ASSIGN_OR_RETURN(const auto saved, co_await make_saved_summary(pool, head, *summary));
  if (saved.idempotency_records.empty() && saved.sequence_gaps.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await pool.get_store().put_object(
      {.key = make_saved_summary_key(head.namespace_id), .body = encode_summary(saved)},
      pool.make_request_options()));
  co_return Status();
}

Task<Result<RecordList>> load_inherited_keys(Pool& pool, std::vector<Handover> handovers,
                                             const NamespaceSummary& own) {
  RecordList inherited;
  for (const Handover& handover : handovers) {
    const Result<RecordList> records = co_await load_writer_keys(pool, handover, own);
    if (records) {
      inherited.append_range(*records);
    } else if (records.error().is_transient()) {
      co_return records;
    } else {
      log_event(LogLevel::warning, "idempotency_keys_lost", "old_writer={}: {}",
                handover.old_writer, records.error());
    }
  }
  co_return inherited;
}

}  // namespace blobpool
