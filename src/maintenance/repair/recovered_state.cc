#include "maintenance/repair/recovered_state.h"

#include "refs/log/checkpoint_writer.h"

namespace blobpool::gc {

void RecoveredState::put_ref(const NamedRef& named) {
  if (drops.find_version(named)) return;
  if (!summary.has_seen(named.table, named.ref.version))
    summary.apply_transaction({.puts = {named}});
  // An origin has one ref per name, so its newer version shows that it has dropped the older.
  const PartSet& parts = refs.get_parts(named.table);
  const auto entry = parts.find(named.part);
  for (const Ref& other : entry == parts.end() ? RefList() : entry->get_refs()) {
    if (other.version.origin != named.ref.version.origin) continue;
    if (other.version > named.ref.version) return;
    if (other.version < named.ref.version) drop_ref({named.table, named.part, other});
  }
  const std::optional<Ref> existing = refs.find_version(named);
  if (!existing || existing->manifest < named.ref.manifest) refs.put_ref(named);
}

void RecoveredState::drop_ref(const NamedRef& named) {
  refs.drop_ref(named);
  if (!drops.find_version(named)) drops.put_ref(named);
}

Task<Status> RecoveredState::replay_batch(Pool& pool, Batch batch) {
  Status status;
  summary.add_gap(batch);
  for (Transaction& transaction : batch.transactions) {
    if (transaction.idempotency && summary.find_idempotency_record(*transaction.idempotency)) {
      transaction.idempotency.reset();
    }
    summary.apply_transaction(transaction);
    replay_changes(transaction);
    if (!transaction.changes_whole_tables()) continue;
    const Status expanded = co_await expand_table_change(
        pool, transaction, {RequestClass::background}, [&](Transaction page) -> Task<Status> {
          // A snapshot that is created again has the same versions.
          for (const NamedRef& put : page.puts) drops.drop_ref(put);
          replay_changes(page);
          co_return Status();
        });
    if (status) status = expanded;
  }
  co_return status;
}

void RecoveredState::replay_changes(const Transaction& transaction) {
  for (const NamedRef& drop : transaction.drops) drop_ref(drop);
  for (const NamedRef& put : transaction.puts) put_ref(put);
  for (const Relocation& relocation : transaction.relocations) put_ref(relocation.get_result());
}

Task<Result<Checkpoint>> RecoveredState::store_checkpoint(Pool& pool, const Head& head,
                                                          SummaryRecords records,
                                                          LogLimits limits) {
  LayeredRefs layered_refs(std::make_shared<NodeCache>(pool));
  co_await pool.get_runtime().offload([&] { refs.move_to(layered_refs); }, WorkerPool::background);
  co_return co_await write_checkpoint(head, std::move(layered_refs), std::move(records), limits);
}

}  // namespace blobpool::gc
