#include "replication/handover/key_inheritance.h"

#include <ranges>

#include "base/log.h"
#include "blobpool/transaction.h"
#include "refs/head/head_store.h"
#include "refs/state/namespace_state.h"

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

/// Returns the old writer's head, with an unconfirmed batch only if that has the release.
Task<Result<Head>> read_old_head(Pool& pool, const Release& release) {
  CO_ASSIGN_OR_RETURN(EffectiveHead current,
                      co_await read_head(pool, release.namespace_id, pool.make_request_options()));
  if (current.head.get_sequence() < release.sequence) current.accept_batch();
  co_return std::move(current.head);
}

Task<Result<NamespaceSummary>> load_recent_summary(Pool& pool, Head head) {
  if (std::vector<CheckpointShard>& shards = head.checkpoint.idempotency_shards; !shards.empty()) {
    const auto start_time = shards.back().last_committed_at - kInheritedKeyWindow;
    std::erase_if(shards, [&](const auto& shard) { return shard.last_committed_at < start_time; });
  }
  return load_summary(pool, std::move(head), {RequestClass::metadata}, /*has_all_keys=*/true);
}

Task<Result<RecordList>> load_recent_keys(Pool& pool, const Release& release) {
  if (pool.get_cached_state()->find_registration(release.namespace_id) == nullptr)
    co_return RecordList();
  CO_ASSIGN_OR_RETURN(const Head head, co_await read_old_head(pool, release));
  // The new writer keeps its replicas, which can lack the parts of any key.
  if (head.state == HeadState::retired) co_return RecordList();
  const Result<NamespaceSummary> summary = co_await load_recent_summary(pool, head);
  if (has_error(summary, ErrorCode::unproven)) {
    CO_ASSIGN_OR_RETURN(const Head next, co_await read_old_head(pool, release));
    if (next.get_log_keys() == head.get_log_keys()) {
      co_return make_error(ErrorCode::corrupt, "{}", summary.error().message);
    }
  }
  CO_RETURN_IF_ERROR(summary);
  co_return select_recent_keys(summary->to_records().idempotency_records, release.sequence);
}

}  // namespace

Task<Result<RecordList>> load_inherited_keys(Pool& pool, std::vector<Release> releases) {
  RecordList inherited;
  for (const Release& release : releases) {
    const Result<RecordList> records = co_await load_recent_keys(pool, release);
    if (records) {
      inherited.append_range(*records);
    } else if (records.error().is_transient()) {
      co_return records;
    } else {
      log_event(LogLevel::warning, "idempotency_keys_lost", "old_writer={}: {}", release.old_writer,
                records.error());
    }
  }
  co_return inherited;
}

}  // namespace blobpool
