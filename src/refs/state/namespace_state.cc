#include "refs/state/namespace_state.h"

#include <ranges>

#include "base/errors.h"
#include "base/when_all.h"
#include "refs/log/log_reader.h"
#include "refs/version1/ref_shards.h"
#include "store/verified_read.h"

namespace blobpool {
namespace {

// Fewer take less time than two thread switches.
constexpr std::size_t kMinOffloadedTransactionCount = 32;

Task<Status> load_checkpoint_refs(Pool& pool, const Head& head, RequestOptions options,
                                  LayeredRefs& refs) {
  if (const std::optional<LogObject>& object = head.checkpoint.directory) {
    CO_ASSIGN_OR_RETURN(
        const TableDirectory directory,
        co_await read_directory(pool, head.namespace_id, object->key.value(), options));
    refs.add_tables(directory);
  }
  co_return co_await read_ref_shards(pool, head, options,
                                     [&](std::vector<NamedRef> shard) -> Task<Status> {
                                       refs.apply_transaction({.puts = std::move(shard)});
                                       co_return Status();
                                     });
}

Task<Status> load_checkpoint_summary(Pool& pool, const Head& head, RequestOptions options,
                                     bool has_all_keys, NamespaceSummary& summary) {
  if (!head.checkpoint.summary) co_return Status();
  std::vector<LogObject> objects;
  for (const CheckpointShard& shard : head.checkpoint.idempotency_shards) {
    if (has_all_keys) objects.push_back(shard.content);
  }
  objects.push_back(*head.checkpoint.summary);
  SummaryRecords records;
  CO_RETURN_IF_ERROR(co_await read_summaries(
      pool, head.namespace_id, std::move(objects), options, [&](SummaryRecords next) {
        records.idempotency_records.append_range(next.idempotency_records);
        next.idempotency_records = std::move(records.idempotency_records);
        records = std::move(next);
      }));
  summary = NamespaceSummary(records);
  co_return Status();
}

}  // namespace

void NamespaceState::apply_transaction(const Transaction& transaction) {
  summary.apply_transaction(transaction);
  refs.apply_transaction(transaction);
}

void NamespaceState::apply_batch(const Batch& batch, const Bytes& encoded,
                                 std::size_t first_index) {
  BLOBPOOL_ASSERT(batch.get_previous_sequence() == sequence);
  BLOBPOOL_ASSERT(first_index <= batch.transactions.size());
  summary.add_gap(batch);
  sequence = batch.get_last_sequence();
  chain_checksum = get_chain_checksum(encoded);
  for (const Transaction& transaction : batch.transactions | std::views::drop(first_index)) {
    apply_transaction(transaction);
  }
}

Task<Result<NamespaceState>> load_state(std::shared_ptr<NodeCache> cache, const Head& head,
                                        RequestOptions options, bool has_all_keys) {
  Pool& pool = cache->get_pool();
  NamespaceState state{.refs = LayeredRefs(cache),
                       .sequence = head.checkpoint.sequence,
                       .chain_checksum = head.checkpoint.chain_checksum};
  const Future<Status> checkpoint_status(pool.get_runtime());
  const auto load_checkpoint = [&]() -> Task<Status> {
    checkpoint_status.set_value(co_await when_all(
        pool.get_runtime(), load_checkpoint_refs(pool, head, options, state.refs),
        load_checkpoint_summary(pool, head, options, has_all_keys, state.summary)));
    co_return checkpoint_status.get_value();
  };
  const auto apply_batch = [&](Batch batch, Bytes encoded) -> Task<Status> {
    co_await checkpoint_status.wait();
    CO_RETURN_IF_ERROR(Status(checkpoint_status.get_value()));
    const auto consume_batch = [&] { state.apply_batch(std::exchange(batch, {}), encoded); };
    if (batch.transactions.size() < kMinOffloadedTransactionCount) {
      consume_batch();
    } else {
      co_await pool.get_runtime().offload(consume_batch, get_worker_pool(options));
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await when_all(pool.get_runtime(), load_checkpoint(),
                        read_batches(pool, head, state.sequence, options, apply_batch)));
  co_await release_scan_memory(pool, head);
  co_return state;
}

Task<Result<SummaryRecords>> scan_refs(Pool& pool, const Head& head, RequestOptions options,
                                       RefVisitor visit) {
  CO_ASSIGN_OR_RETURN(NamespaceState state,
                      co_await load_state(std::make_shared<NodeCache>(pool), head, options));
  CO_RETURN_IF_ERROR(co_await scan_tables(std::move(state.refs), options, std::move(visit)));
  co_return state.summary.to_records();
}

Task<Result<NamespaceSummary>> load_summary(Pool& pool, Head head, RequestOptions options,
                                            bool has_all_keys) {
  NamespaceSummary summary;
  Status status = co_await load_checkpoint_summary(pool, head, options, has_all_keys, summary);
  if (status) {
    status = co_await read_batches(pool, head, head.checkpoint.sequence, options,
                                   [&](Batch batch, Bytes) -> Task<Status> {
                                     summary.add_gap(batch);
                                     for (const Transaction& transaction : batch.transactions) {
                                       summary.apply_transaction(transaction);
                                     }
                                     co_return Status();
                                   });
  }
  if (status) co_return summary;
  if (!has_error(status, ErrorCode::not_found)) co_return std::unexpected(status.error());
  co_return make_error(ErrorCode::unproven, "the log of namespace_id={} is incomplete: {}",
                       head.namespace_id, status.error().message);
}

bool is_replayable(const Head& head, Sequence sequence) {
  // About 0.2 s of replay.
  constexpr Sequence kMaxRedundantTransactionCount = 100'000;
  return head.has_log_after(sequence) && sequence <= head.get_sequence() &&
         sequence + kMaxRedundantTransactionCount >= head.checkpoint.sequence;
}

Task<Result<bool>> replay_log(Pool& pool, const Head& head, const NamespaceState& state,
                              RequestOptions options, BatchApplier apply) {
  const bool is_first_load = state.sequence == 0 && head.checkpoint.sequence > 0;
  if (is_first_load || !is_replayable(head, state.sequence)) co_return false;
  const Status status = co_await read_batches(
      pool, head, state.sequence, options, [&](Batch batch, Bytes encoded) -> Task<Status> {
        if (batch.previous_checksum == state.chain_checksum && apply(batch, encoded)) {
          co_return Status();
        }
        co_return make_error(ErrorCode::conflict, "the log does not continue the state");
      });
  if (!status && !has_error(status, ErrorCode::conflict)) co_return std::unexpected(status.error());
  co_return state.is_at(head);
}

}  // namespace blobpool
