#include "refs/state/namespace_state.h"

#include <ranges>

#include "base/errors.h"
#include "refs/log/log_reader.h"

namespace blobpool {

void NamespaceState::apply_transaction(const Transaction& transaction) {
  summary.apply_transaction(transaction);
  for (const NamedRef& drop : transaction.drops) refs.drop_ref(drop);
  for (const NamedRef& put : transaction.puts) refs.put_ref(put);
  for (const Relocation& relocation : transaction.relocations) refs.relocate_ref(relocation);
}

void NamespaceState::apply_batch(const Batch& batch, const Bytes& encoded,
                                 std::size_t first_index) {
  BLOBPOOL_ASSERT(batch.get_previous_sequence() == sequence);
  sequence = batch.get_last_sequence();
  chain_checksum = get_chain_checksum(encoded);
  for (const Transaction& transaction : batch.transactions | std::views::drop(first_index)) {
    apply_transaction(transaction);
  }
}

Task<Result<NamespaceState>> load_state(Pool& pool, const Head& head, RequestOptions options) {
  // Applying the log to the loaded checkpoint is faster than letting scan_refs() merge the two.
  const Head base{.namespace_id = head.namespace_id, .checkpoint = head.checkpoint};
  NamespaceState state{.sequence = base.get_sequence(),
                       .chain_checksum = base.get_chain_checksum()};
  CO_ASSIGN_OR_RETURN(
      const SummaryRecords records,
      co_await scan_refs(pool, base, options, [&](std::vector<NamedRef> refs) -> Task<Status> {
        for (const NamedRef& ref : refs) state.refs.put_ref(ref);
        co_return Status();
      }));
  state.summary = NamespaceSummary(records);
  CO_RETURN_IF_ERROR(co_await read_batches(pool, head, state.sequence, options,
                                           [&](Batch batch, Bytes encoded) -> Task<Status> {
                                             state.apply_batch(batch, encoded);
                                             co_return Status();
                                           }));
  co_await release_scan_memory(pool, head);
  co_return state;
}

Task<Result<NamespaceSummary>> load_summary(Pool& pool, Head head, RequestOptions options) {
  head.checkpoint.shards.clear();
  const Result<SummaryRecords> records = co_await scan_refs(
      pool, head, options, [](std::vector<NamedRef>) -> Task<Status> { co_return Status(); });
  if (records) co_return NamespaceSummary(*records);
  if (!has_error(records, ErrorCode::not_found)) co_return std::unexpected(records.error());
  co_return make_error(ErrorCode::unproven, "the log of namespace_id={} is incomplete: {}",
                       head.namespace_id, records.error().message);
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
