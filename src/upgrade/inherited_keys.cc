#include "upgrade/inherited_keys.h"

#include <algorithm>
#include <ranges>

#include "refs/commit/batch_builder.h"

namespace blobpool::upgrade {
namespace {

// About 5 MB of log.
constexpr std::size_t kMaxKeysPerTransaction = 100'000;

/// True if `handover` is from a dropped member, or from one that has a dropped predecessor.
bool has_dropped_source(const PoolState& state, const Handover& handover) {
  const auto is_predecessor = [&](NamespaceId id, const std::string& name) {
    return name == handover.old_writer && id != handover.old_namespace_id;
  };
  const auto is_former = [&](const auto& former) {
    return is_predecessor(former.first, former.second);
  };
  const auto is_registered = [&](const Registration& member) {
    return member.is_dropped && is_predecessor(member.namespace_id, member.name);
  };
  return handover.sequence == 0 || std::ranges::any_of(state.former_members, is_former) ||
         std::ranges::any_of(state.registrations, is_registered);
}

/// Returns the members that have accepted such a handover, and the successors of those.
std::set<std::string> list_affected_members(const FrozenPool& frozen) {
  std::set<std::string> members;
  // The handovers are in the order of their terms.
  for (const Handover& handover : frozen.handovers) {
    if (handover.accepted_sequence > 0 && !is_grant(handover) &&
        (members.contains(handover.old_writer) || has_dropped_source(frozen.state, handover)))
      members.insert(handover.new_writer);
  }
  return members;
}

}  // namespace

Task<Status> mark_inherited_keys(const FrozenPool& frozen, FrozenNamespace& member) {
  if (!list_affected_members(frozen).contains(member.name)) co_return Status();
  CO_ASSIGN_OR_RETURN(
      const NamespaceSummary summary,
      co_await load_summary(frozen.pool, member.head, kReadOptions, /*has_all_keys=*/true));
  std::vector<IdempotencyRecord> records = summary.to_records().idempotency_records;
  // A later record of a key replaces the earlier one, as after an interrupted upgrade.
  std::erase_if(records, [&](const IdempotencyRecord& record) {
    const auto current = summary.find_idempotency_record(record);
    return !record.is_inherited || !current || current->request_checksum == kUnknownOutcomeChecksum;
  });
  for (const auto chunk : records | std::views::chunk(kMaxKeysPerTransaction)) {
    Transaction transaction{.inherited_keys = std::ranges::to<std::vector>(chunk)};
    for (IdempotencyRecord& record : transaction.inherited_keys) {
      record.request_checksum = kUnknownOutcomeChecksum;
      record.sequence = member.head.get_next_sequence();
      record.committed_at = frozen.pool.get_runtime().get_wall_time();
    }
    CO_RETURN_IF_ERROR(co_await apply_upgrade_transaction(frozen, member, std::move(transaction)));
  }
  co_return Status();
}

}  // namespace blobpool::upgrade
