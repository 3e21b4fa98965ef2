#include "member/move_checks.h"

#include <algorithm>
#include <ranges>

#include "replication/follow/source_selection.h"
#include "replication/follow/table_writers.h"

namespace blobpool {
namespace {

/// One member, according to its summary and the cached catalog.
class Participant {
 public:
  Participant(Pool& pool, std::string name, const NamespaceSummary& summary)
      : name_(std::move(name)),
        summary_(summary),
        state_(pool.get_cached_state()),
        catalog_(pool.get_catalog_client().get_cached_catalog()),
        filters_(make_rule_filters(summary.get_follow_rules().current, *catalog_, *state_, name_)) {
  }

  [[nodiscard]] bool follows_table(const std::string& source, const std::string& table) const {
    const auto filter = filters_.find(source);
    return filter != filters_.end() && filter->second.matches_table(table);
  }

  [[nodiscard]] std::string get_writer(const std::string& table, NamespaceId origin) const {
    return catalog_->get_ref_writer(table,
                                    TableWriters(summary_, state_, name_).get_origin_name(origin));
  }

  /// True if it has had a ref in `table` that `writer` writes.
  [[nodiscard]] bool has_writer(const std::string& table, const std::string& writer) const {
    return std::ranges::any_of(summary_.list_versions(table), [&](const SkippedVersions& entry) {
      return get_writer(table, entry.version.origin) == writer;
    });
  }

  /// True if it follows `writer` for `table`, or a member that has relayed the table.
  [[nodiscard]] bool may_get_drops(const std::string& table, const std::string& writer) const {
    return std::ranges::any_of(filters_, [&](const auto& entry) {
      const auto& [source, filter] = entry;
      const Registration* registration = state_->find_registration(source);
      return filter.matches_table(table) && registration != nullptr &&
             (source == writer || summary_.has_table_from(table, registration->namespace_id));
    });
  }

 private:
  std::string name_;
  const NamespaceSummary& summary_;
  std::shared_ptr<const PoolState> state_;
  std::shared_ptr<const Catalog> catalog_;
  SourceFilters filters_;
};

Task<Result<std::vector<NamedRef>>> read_table_refs(const NamespaceState& state,
                                                    std::string table) {
  co_return co_await read_with_nodes(
      state.refs, {RequestClass::metadata},
      [&](RefReader& reader) -> Result<std::vector<NamedRef>> { return reader.list_refs(table); });
}

using Participants = std::map<std::string, Participant>;

/// Returns `writer`, and the members that follow it for `table`, directly or through each other.
std::set<std::string> list_receivers(const Participants& members, const std::string& table,
                                     const std::string& writer) {
  std::set<std::string> receivers{writer};
  for (std::vector pending{writer}; !pending.empty();) {
    const std::string source = pending.back();
    pending.pop_back();
    for (const auto& [name, member] : members) {
      if (member.follows_table(source, table) && receivers.insert(name).second)
        pending.push_back(name);
    }
  }
  return receivers;
}

/// Returns the name of a part that `holder` would lose by the drops of `writer`.
Task<Result<std::optional<std::string>>> find_lost_part(const Participants& members,
                                                        const MemberStates& states,
                                                        const MoveRequest& request,
                                                        std::string table, std::string holder,
                                                        std::string writer) {
  if (!members.at(holder).has_writer(table, writer)) co_return std::nullopt;
  const auto is_decided_by_writer = [&](const NamedRef& named) {
    return members.at(holder).get_writer(table, named.ref.version.origin) == writer &&
           states.at(writer)->summary.has_seen(table, named.ref.version);
  };
  CO_ASSIGN_OR_RETURN(std::vector<NamedRef> replicas,
                      co_await read_table_refs(*states.at(holder), table));
  std::erase_if(replicas, std::not_fn(is_decided_by_writer));
  std::set<std::pair<std::string, Hash>> contents;
  for (const std::string& name : std::set{holder, writer, request.new_writer}) {
    CO_ASSIGN_OR_RETURN(const auto refs, co_await read_table_refs(*states.at(name), table));
    for (const NamedRef& named : refs) {
      if (name == writer || !is_decided_by_writer(named))
        contents.emplace(named.part, named.ref.content_hash);
    }
  }
  for (const NamedRef& named : replicas) {
    if (!contents.contains({named.part, named.ref.content_hash})) co_return named.part;
  }
  co_return std::nullopt;
}

}  // namespace

std::vector<std::string> list_tables_to_compare(Pool& pool, const MoveRequest& request,
                                                const NamespaceSummary& own) {
  const auto state = pool.get_cached_state();
  const Registration* old_writer = state->find_registration(request.old_writer);
  // A move takes nothing from a diverged log.
  if (old_writer == nullptr || old_writer->is_diverged()) return {};
  const Participant member(pool, request.new_writer, own);
  std::vector<std::string> tables =
      plan_move(*pool.get_catalog_client().get_cached_catalog(), request).value_or({}).tables;
  std::erase_if(tables, [&](const std::string& table) {
    return !member.has_writer(table, request.new_writer) &&
           (!member.has_writer(table, request.old_writer) ||
            member.may_get_drops(table, request.old_writer));
  });
  return tables;
}

Task<Result<RetainedReplicaErrors>> find_retained_replicas(Pool& pool, MoveRequest request,
                                                           std::vector<std::string> tables,
                                                           MemberStates states) {
  Participants members;
  for (const auto& [name, state] : states) members.try_emplace(name, pool, name, state->summary);
  RetainedReplicaErrors errors;
  for (const std::string& table : tables) {
    for (const std::string& writer : {request.old_writer, request.new_writer}) {
      const std::string& other =
          writer == request.old_writer ? request.new_writer : request.old_writer;
      const std::set<std::string> receivers = list_receivers(members, table, writer);
      for (const std::string& holder : list_receivers(members, table, other)) {
        if (receivers.contains(holder)) continue;
        CO_ASSIGN_OR_RETURN(const auto part, co_await find_lost_part(members, states, request,
                                                                     table, holder, writer));
        if (!part) continue;
        errors[table] = {
            ErrorCode::conflict,
            fmt::format("the promotion would delete table={2} part={3}, which member={0} has "
                        "retained after member={1} dropped it; to keep it, relink it from {0} on "
                        "{4}, or else let {0} follow {1} first",
                        holder, writer, table, *part, request.new_writer)};
      }
    }
  }
  co_return errors;
}

Task<Status> check_replica_merges(Pool& pool, MoveRequest request, std::string table,
                                  const NamespaceState& other, const NamespaceState& selected) {
  const Participant member(pool, request.old_writer, other.summary);
  const auto is_written_by_other = [&](const NamedRef& named) {
    return member.get_writer(table, named.ref.version.origin) == request.old_writer;
  };
  CO_ASSIGN_OR_RETURN(const auto other_refs, co_await read_table_refs(other, table));
  CO_ASSIGN_OR_RETURN(const auto selected_refs, co_await read_table_refs(selected, table));
  const auto gained = std::ranges::find_if(other_refs, [&](const NamedRef& named) {
    return is_written_by_other(named) && !selected.summary.has_seen(table, named.ref.version);
  });
  if (gained == other_refs.end()) co_return Status();
  std::set<std::string_view> other_parts;
  for (const NamedRef& named : other_refs) other_parts.insert(named.part);
  for (const NamedRef& named : selected_refs) {
    if (is_written_by_other(named) || other_parts.contains(named.part) ||
        !other.summary.has_seen(table, named.ref.version))
      continue;
    co_return make_error(ErrorCode::conflict,
                         "member={0} has dropped its replica of table={2} part={3}, and may have "
                         "merged it into part={4}; select {0}, or let {1} follow {0} first",
                         request.old_writer, request.new_writer, table, named.part, gained->part);
  }
  co_return Status();
}

}  // namespace blobpool
