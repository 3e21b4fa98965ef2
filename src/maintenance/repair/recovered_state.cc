#include "maintenance/repair/recovered_state.h"

namespace blobpool::gc {

void RecoveredState::put_ref(const NamedRef& named) {
  if (drops.find_version(named)) return;
  if (!summary.has_seen(named.table, named.ref.version))
    summary.apply_transaction({.puts = {named}});
  const std::optional<Ref> existing = refs.find_version(named);
  if (!existing) {
    refs.put_ref(named);
  } else if (existing->manifest < named.ref.manifest) {
    refs.relocate_ref({{named.table, named.part, *existing}, named.ref.manifest});
  }
}

void RecoveredState::drop_ref(const NamedRef& named) {
  refs.drop_ref(named);
  if (!drops.find_version(named)) drops.put_ref(named);
}

void RecoveredState::replay_batch(const Batch& batch) {
  for (Transaction transaction : batch.transactions) {
    if (transaction.idempotency && summary.find_idempotency_record(*transaction.idempotency)) {
      transaction.idempotency.reset();
    }
    summary.apply_transaction(transaction);
    for (const NamedRef& drop : transaction.drops) drop_ref(drop);
    for (const NamedRef& put : transaction.puts) put_ref(put);
    for (const Relocation& relocation : transaction.relocations) put_ref(relocation.get_result());
  }
}

}  // namespace blobpool::gc
