#include "member/changes.h"

#include "base/deadline.h"
#include "member/conflicts.h"
#include "member/position.h"
#include "refs/log/log_reader.h"
#include "refs/state/name_changes.h"

namespace blobpool {
namespace {

constexpr Duration kLogReadTimeout = 30s;

/// Returns the transaction's effect on listings, which show one part for all refs of a name.
CommittedTransaction describe_transaction(const CatalogServices& services,
                                          const Transaction& transaction) {
  const TableWriters writers = services.follower.get_table_writers();
  CommittedTransaction committed{format_position(services, transaction.sequence)};
  for (const auto& [name, change] : list_name_changes(transaction)) {
    const auto [table, part] = RefName(name);
    const auto describe = [&](const RefList& refs) {
      return refs.empty() ? std::nullopt : std::optional(describe_part(writers, part, refs));
    };
    if (is_hidden_table(table)) continue;
    const std::optional<PartInfo> previous = describe(change.previous_refs);
    const std::optional<PartInfo> current = describe(change.refs);
    // A repeated insert changes only the version of a ref.
    const bool is_retained = change.has_retained_ref ||
                             (previous && current && previous->modified_at == current->modified_at);
    if (is_retained && !is_divergent(change.previous_refs) &&
        previous.value().content_hash == current.value().content_hash &&
        previous->attributes == current->attributes && previous->origins == current->origins) {
      continue;
    }
    if (previous) committed.drops.push_back({table, *previous});
    if (current) committed.inserts.push_back({table, *current});
  }
  return committed;
}

std::unexpected<Error> make_position_error(const CatalogServices& services, Sequence sequence) {
  return make_error(ErrorCode::not_found,
                    "the log no longer has position={}; list the tables instead",
                    format_position(services, sequence));
}

/// Returns the next batches that have transactions after `sequence`: from memory, or one segment.
Task<Result<std::vector<Bytes>>> read_next_batches(const CatalogServices& services,
                                                   const Lease& lease, Sequence sequence) {
  const RecentLog& recent_log = services.own_namespace.get_memory().get_recent_log();
  if (auto batches = recent_log.read_batches(sequence)) co_return *std::move(batches);
  const Head& head = lease.get_head();
  if (!head.has_log_after(sequence)) co_return make_position_error(services, sequence);
  const auto entry = std::ranges::upper_bound(head.log, sequence, {}, &LogEntry::last_sequence);
  BLOBPOOL_ASSERT(entry != head.log.end());
  const Result<Bytes> segment =
      co_await read_log_object(services.pool, head.namespace_id, entry->segment,
                               {RequestClass::read, services.runtime.get_time() + kLogReadTimeout});
  if (has_error(segment, ErrorCode::not_found)) {
    co_return make_error(ErrorCode::storage_unavailable, "the log was compacted during the read");
  }
  co_return segment.and_then(decode_segment);
}

}  // namespace

Task<Result<ChangeList>> read_changes(const CatalogServices& services, std::string after_position,
                                      Duration timeout) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<CommitQueue> commit_queue,
                      services.own_namespace.get_live_commit_queue());
  NamespaceMemory& memory = services.own_namespace.get_memory();
  const NamespaceState& state = memory.get_state();
  if (after_position.empty()) co_return ChangeList{{}, format_position(services, state.sequence)};
  CO_ASSIGN_OR_RETURN(const Version position, parse_position(after_position));
  if (position.origin != services.own_namespace.get_id() ||
      position.sequence > std::max(state.sequence, memory.get_reserved_sequence())) {
    co_return make_error(ErrorCode::invalid_argument, "position={} is not from this member",
                         after_position);
  }
  if (position.sequence > state.sequence ||
      after_position != format_position(services, position.sequence))
    co_return make_position_error(services, position.sequence);

  const Lease& lease = commit_queue->get_lease();
  const TimePoint deadline = make_deadline(services.runtime.get_time(), timeout);
  Sequence sequence = position.sequence;
  ChangeList changes;
  const auto has_new_batches = [&] { return !lease.is_valid() || state.sequence > sequence; };
  while (changes.transactions.empty() &&
         co_await memory.get_change_condition().wait_until(has_new_batches, deadline)) {
    CO_RETURN_IF_ERROR(lease.check_validity());
    CO_ASSIGN_OR_RETURN(const auto batches, co_await read_next_batches(services, lease, sequence));
    for (const Bytes& encoded : batches) {
      CO_ASSIGN_OR_RETURN(const Batch batch, decode_batch(encoded));
      if (batch.get_last_sequence() <= sequence) continue;
      if (!continues_cursor(batch, encoded, {sequence}))
        co_return make_position_error(services, sequence);
      for (const Transaction& transaction : batch.transactions) {
        if (transaction.sequence <= sequence) continue;
        // The attachment of a source's tables does not name their parts. Nor does a comparison of
        // states name the versions that it skips, which a crashed holder may have listed.
        if (transaction.cursor && !transaction.skipped_versions.empty()) {
          co_return make_position_error(services, sequence);
        }
        sequence = transaction.sequence;
        CommittedTransaction committed = describe_transaction(services, transaction);
        if (committed.drops.empty() && committed.inserts.empty()) continue;
        changes.transactions.push_back(std::move(committed));
      }
    }
  }
  BLOBPOOL_ASSERT(sequence <= lease.get_head().confirmed_sequence);
  changes.position = format_position(services, sequence);
  co_return changes;
}

}  // namespace blobpool
