#include "upgrade/retired_logs.h"

#include <ranges>

#include "refs/limits.h"
#include "replication/follow/divergence.h"
#include "replication/follow/relink_resolution.h"
#include "replication/follow/table_comparison.h"

namespace blobpool::upgrade {
namespace {

std::vector<std::string> list_unfinished_tables(const FrozenPool& frozen,
                                                const FrozenNamespace& member,
                                                const FrozenNamespace& source) {
  const FollowCursor* cursor = member.head.find_cursor(source.head.namespace_id);
  // The drop of a diverged member has discarded its history in favour of its followers' state.
  if (cursor != nullptr && find_lost_range(source.state, cursor->sequence)) return {};
  const bool is_behind = cursor != nullptr && cursor->sequence < source.head.get_sequence();
  const bool has_handover = std::ranges::contains(frozen.handovers, source.head.namespace_id,
                                                  &Handover::old_namespace_id);
  std::vector<std::string> tables;
  if (!is_behind && !has_handover) return tables;
  for (const std::string& table : source.state.summary.get_version_vectors() | std::views::keys) {
    const TableHistory history(table, frozen.handovers);
    if ((is_behind && member.follows_table(source.name, table, history.list_links())) ||
        (has_handover && history.list_pending_sources(member.name).contains(source.name)))
      tables.push_back(table);
  }
  return tables;
}

Task<Status> merge_tables(const FrozenPool& frozen, FrozenNamespace& member,
                          const FrozenNamespace& source, std::vector<std::string> tables) {
  TableFilter all_tables;
  all_tables.add_pattern("*");
  std::size_t remaining_count = tables.size();
  const auto apply_step = [&](Comparison step, std::size_t table_count) -> Task<Status> {
    const auto resolve_step = [&](RefReader& reader) -> Result<Transaction> {
      return resolve_transaction(step.transaction, all_tables, member.state.summary, reader,
                                 frozen.pool.get_runtime());
    };
    CO_ASSIGN_OR_RETURN(Transaction transaction,
                        co_await read_with_nodes(member.state.refs, kReadOptions, resolve_step));
    remaining_count -= table_count;
    if (!transaction.has_effect()) co_return Status();
    transaction.cursor = {.source = source.head.namespace_id,
                          .sequence = source.head.get_sequence(),
                          .is_partial = remaining_count > 0};
    co_return co_await apply_upgrade_transaction(frozen, member, std::move(transaction));
  };
  co_return co_await compare_tables(std::move(tables), source.state, member.head.namespace_id,
                                    member.state, LogLimits().max_atomic_change_count, apply_step);
}

}  // namespace

Task<Status> finish_retired_logs(const FrozenPool& frozen, FrozenNamespace& member) {
  for (const FrozenNamespace& source : frozen.namespaces | std::views::values) {
    if (!source.is_retired()) continue;
    std::vector<std::string> tables = list_unfinished_tables(frozen, member, source);
    if (tables.empty()) continue;
    CO_RETURN_IF_ERROR(
        skip_damage(source.name, co_await merge_tables(frozen, member, source, std::move(tables))));
  }
  const auto is_obsolete = [&](const FollowCursor& cursor) {
    return frozen.is_dropped(cursor.source);
  };
  if (std::erase_if(member.head.cursors, is_obsolete) > 0) member.is_changed = true;
  co_return Status();
}

}  // namespace blobpool::upgrade
