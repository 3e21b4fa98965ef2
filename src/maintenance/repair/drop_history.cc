#include "maintenance/repair/drop_history.h"

#include "refs/runs/record_scanner.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {

bool DropHistory::is_own_drop(const NamedRef& named, Sequence source_sequence,
                              bool has_own_refs) const {
  if (own_drops.find_version(named)) return true;
  // The follower already lacked the ref while the source had it.
  return !has_own_refs && !other_drops.find_version(named) && start_sequence > 0 &&
         start_sequence <= source_sequence &&
         checkpoint_summary.has_seen(named.table, named.ref.version);
}

Task<Result<DropHistory>> read_drop_history(Job& job, const MemberHead& follower,
                                            NamespaceId source, RefTable& source_drops) {
  Head checkpoint_head = follower.head;
  checkpoint_head.log.clear();
  CO_ASSIGN_OR_RETURN(NamespaceSummary checkpoint,
                      co_await load_summary(job.get_pool(), checkpoint_head, Job::kBulkOptions));
  const Sequence checkpoint_cursor = checkpoint.find_cursor(source).value_or({}).sequence;
  DropHistory history{.checkpoint_summary = std::move(checkpoint),
                      .start_sequence = checkpoint_cursor};
  const auto add_drops = [&](const Transaction& transaction, const Transaction& changes) {
    std::set<std::string_view> written_tables;
    for (const NamedRef& put : changes.puts) written_tables.insert(put.table);
    for (const NamedRef& drop : changes.drops) {
      const bool is_own = !transaction.cursor && !written_tables.contains(drop.table);
      (is_own ? history.own_drops : history.other_drops).put_ref(drop);
      if (transaction.cursor && transaction.cursor->source == source) source_drops.put_ref(drop);
    }
  };
  const auto add_batch = [&](Batch batch) -> Task<Status> {
    for (const Transaction& transaction : batch.transactions) {
      add_drops(transaction, transaction);
      if (transaction.changes_whole_tables()) {
        CO_RETURN_IF_ERROR(co_await expand_table_change(
            job.get_pool(), transaction, Job::kBulkOptions, [&](Transaction page) -> Task<Status> {
              add_drops(transaction, page);
              co_return Status();
            }));
      }
      if (!transaction.cursor) continue;
      // A comparison skips the refs that the source has put and dropped meanwhile.
      if (transaction.changes_whole_tables() || !transaction.skipped_versions.empty()) {
        history.start_sequence = checkpoint_cursor;
      } else if (transaction.cursor->source == source && !transaction.cursor->is_partial &&
                 transaction.cursor->sequence > 0) {
        history.start_sequence = std::min(history.start_sequence, transaction.cursor->sequence);
      }
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(
      co_await scan_member_log(job, follower, find_sequence_before(follower.head, 0), add_batch));
  co_return history;
}

}  // namespace blobpool::gc
