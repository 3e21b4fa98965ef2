#include "maintenance/member_drop/drop_checks.h"

#include <algorithm>
#include <ranges>

#include "refs/log/log_reader.h"
#include "replication/follow/source_selection.h"

namespace blobpool::gc {
namespace {

std::string describe_tables(const std::set<std::string>& tables) {
  const std::string text = "table=" + *tables.begin();
  return tables.size() == 1 ? text : fmt::format("{} and {} more", text, tables.size() - 1);
}

class DropChecker {
 public:
  DropChecker(Job& job, const PoolView& view, PendingSteps steps)
      : job_(job), view_(view), steps_(steps) {}

  Task<Status> check_members() {
    for (const MemberView& member : view_.departing) CO_RETURN_IF_ERROR(check_own_tables(member));
    for (const MemberView& member : view_.remaining) {
      if (!member.state) {
        co_return make_error(ErrorCode::conflict,
                             "member={0} is damaged, and may follow member={1}; run `blobpool "
                             "repair` first, or drop {0} in the same command",
                             member.get_name(), view_.departing.front().get_name());
      }
      const NamespaceSummary& summary = member.state->summary;
      filters_[member.get_name()] = make_source_filters(summary.get_follow_rules().current, summary,
                                                        *view_.pool_state, member.get_name());
    }
    for (const MemberView& source : view_.departing) {
      for (const MemberView& member : view_.remaining) {
        CO_RETURN_IF_ERROR(co_await check_follower(source, member));
        CO_RETURN_IF_ERROR(check_replicas(source, member));
      }
    }
    co_return wait_reason_;
  }

 private:
  [[nodiscard]] Status check_own_tables(const MemberView& member) const {
    const auto tables = member.tables_by_writer.find(member.get_name());
    if (tables == member.tables_by_writer.end() || steps_.has_promotion || steps_.has_discard ||
        (!member.has_valid_log() && steps_.has_replica_promotion))
      return {};
    return make_error(ErrorCode::conflict,
                      "member={} writes {}; move its tables with --to MEMBER, or delete them on "
                      "every member with --discard-tables",
                      member.get_name(), describe_tables(tables->second));
  }

  Task<Status> check_follower(const MemberView& source, const MemberView& follower) {
    const TableFilter& filter = filters_[follower.get_name()][source.get_name()];
    // No follower applies a log that is diverged.
    if (filter.is_empty() || !source.current || source.is_retired() ||
        source.registration.is_diverged())
      co_return Status();
    const Head& head = source.current->get_presumed_head();
    const FollowCursor* cursor = follower.current->head.find_cursor(head.namespace_id);
    const bool is_cursor_valid =
        cursor != nullptr && cursor->filter_checksum == filter.get_checksum();
    const bool is_at_end =
        head.get_sequence() == 0 || (is_cursor_valid && cursor->sequence == head.get_sequence());
    const bool will_grow =
        source.has_valid_log() &&
        (steps_.has_promotion ||
         (steps_.has_discard && source.tables_by_writer.contains(source.get_name())));
    if (is_at_end && !will_grow) co_return Status();
    if (!source.state) {
      if (!is_cursor_valid) co_return Status();
      CO_ASSIGN_OR_RETURN(const bool is_readable, co_await is_log_readable(head, *cursor));
      if (!is_readable) co_return Status();
    }
    if (!follower.is_running()) {
      co_return make_error(ErrorCode::conflict,
                           "member={0} is stopped, and has yet to apply the end of the log of "
                           "member={1}; start {0}, or drop it in the same command",
                           follower.get_name(), source.get_name());
    }
    if (!will_grow) {
      wait_reason_ = make_error(ErrorCode::overloaded,
                                "member={} has yet to apply the end of the log of member={}",
                                follower.get_name(), source.get_name());
    }
    co_return Status();
  }

  Task<Result<bool>> is_log_readable(const Head& head, const FollowCursor& cursor) {
    if (!head.has_log_after(cursor.sequence)) co_return false;
    const Status status =
        co_await read_batches(job_.get_pool(), head, cursor.get_log_cursor(), Job::kBulkOptions,
                              [](Batch, const Bytes&) -> Task<Status> { co_return Status(); });
    if (status || is_damage_error(status.error()) || has_error(status, ErrorCode::conflict))
      co_return status.has_value();
    co_return std::unexpected(status.error());
  }

  Status check_replicas(const MemberView& writer, const MemberView& holder) {
    const auto tables = holder.tables_by_writer.find(writer.get_name());
    if (tables == holder.tables_by_writer.end()) return {};
    if (writer.has_valid_log() ? steps_.has_promotion : steps_.has_replica_promotion) return {};
    // The drop has had its effect, so only its last step remains.
    if (writer.is_retired()) return {};
    for (const std::string& table : tables->second) {
      if (writer.has_valid_log() && list_receivers(writer, table).contains(holder.get_name()))
        continue;
      return make_error(ErrorCode::conflict,
                        "member={0} has parts of table={1}, whose writer is member={2}, and would "
                        "not get their drop; move the tables with --to MEMBER, or drop {0} in the "
                        "same command{3}",
                        holder.get_name(), table, writer.get_name(),
                        writer.has_valid_log() ? ", or let it run and follow the table" : "");
    }
    if (!steps_.has_discard) {
      wait_reason_ = make_error(ErrorCode::overloaded, "member={} has yet to apply the drop of {}",
                                holder.get_name(), describe_tables(tables->second));
    }
    return {};
  }

  /// `writer`, and the running members that follow it for `table`, directly or through each other.
  std::set<std::string> list_receivers(const MemberView& writer, const std::string& table) {
    std::set<std::string> receivers{writer.get_name()};
    for (std::vector pending{writer.get_name()}; !pending.empty();) {
      const std::string source = pending.back();
      pending.pop_back();
      for (const MemberView& member : view_.remaining) {
        if (member.is_running() && filters_[member.get_name()][source].matches_table(table) &&
            receivers.insert(member.get_name()).second)
          pending.push_back(member.get_name());
      }
    }
    return receivers;
  }

  Job& job_;
  const PoolView& view_;
  PendingSteps steps_;
  /// By follower.
  std::map<std::string, SourceFilters> filters_;
  /// Reported only if nothing refuses the drop.
  Status wait_reason_;
};

}  // namespace

Task<Status> check_member_drop(Job& job, const PoolView& view, PendingSteps steps) {
  DropChecker checker(job, view, steps);
  co_return co_await checker.check_members();
}

}  // namespace blobpool::gc
