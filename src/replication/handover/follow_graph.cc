#include "replication/handover/follow_graph.h"

#include <algorithm>
#include <ranges>

#include "base/concurrency.h"
#include "refs/head/head_store.h"
#include "replication/follow/catalog_watcher.h"
#include "replication/follow/table_writers.h"

namespace blobpool {
namespace {

constexpr std::size_t kMaxConcurrentLoadCount = 32;

}  // namespace

Task<Result<NamespaceState>> load_member_state(Pool& pool, std::string member) {
  const RequestOptions options = pool.make_request_options();
  const auto pool_state = pool.get_cached_state();
  const Registration* registration = pool_state->find_registration(member);
  if (registration == nullptr) co_return NamespaceState();
  const auto current = co_await read_head(pool, registration->namespace_id, options);
  if (!current && current.error().is_transient()) co_return std::unexpected(current.error());
  if (!current || current->head.state == HeadState::retired) co_return NamespaceState();
  const Head& head = current->get_presumed_head();
  Result<NamespaceState> state =
      co_await load_state(std::make_shared<NodeCache>(pool), head, options);
  if (state || state.error().is_transient()) co_return state;
  // A missing object is a transient error only if the member has since replaced it.
  CO_ASSIGN_OR_RETURN(const EffectiveHead next,
                      co_await read_head(pool, head.namespace_id, pool.make_request_options()));
  if (next.get_presumed_head().get_log_keys() == head.get_log_keys()) co_return NamespaceState();
  co_return std::unexpected(make_node_error_transient(state.error()));
}

bool may_have_retained_replicas(const PoolState& state) {
  const auto may_have_lost_rules = [](const Registration& member) {
    return member.is_dropped || member.diverged_sequence > 0 || member.repaired_sequence > 0;
  };
  return !state.has_all_follow_rules || !state.former_members.empty() ||
         std::ranges::any_of(state.registrations, may_have_lost_rules);
}

MemberView::MemberView(Pool& pool, std::string name, const NamespaceState& state)
    : name_(std::move(name)),
      state_(state),
      pool_state_(pool.get_cached_state()),
      catalog_(pool.get_catalog_client().get_cached_catalog()),
      filters_(make_rule_filters(state.summary.get_follow_rules().current, *catalog_, *pool_state_,
                                 name_)) {}

bool MemberView::follows_table(const std::string& source, const std::string& table) const {
  const auto filter = filters_.find(source);
  return source == name_ || (filter != filters_.end() && filter->second.matches_table(table));
}

std::string MemberView::get_writer(const std::string& table, NamespaceId origin) const {
  return catalog_->get_ref_writer(
      table, TableWriters(state_.summary, pool_state_, name_).get_origin_name(origin));
}

std::set<std::string> MemberView::list_writers(const std::string& table) const {
  std::set<std::string> writers;
  for (const SkippedVersions& entry : state_.summary.list_versions(table))
    writers.insert(get_writer(table, entry.version.origin));
  return writers;
}

std::set<std::string> MemberView::list_unfollowed_writers(const std::string& table) const {
  std::set<std::string> writers = list_writers(table);
  std::erase_if(writers, [&](const std::string& writer) { return follows_table(writer, table); });
  return writers;
}

Task<Result<std::unique_ptr<const FollowGraph>>> FollowGraph::load(
    Pool& pool, std::string own_name, const NamespaceState& own_state,
    std::optional<std::set<std::string>> members) {
  if (!members) {
    members.emplace(std::from_range, pool.get_cached_state()->registrations |
                                         std::views::transform(&Registration::name));
  }
  members->erase(own_name);
  const auto names = std::ranges::to<std::vector>(*members);
  auto graph = std::make_unique<FollowGraph>();
  graph->stored_states_.resize(names.size());
  const auto load_member = [&](std::size_t index) -> Task<Status> {
    NamespaceState& state = graph->stored_states_[index];
    CO_ASSIGN_OR_RETURN(state, co_await load_member_state(pool, names[index]));
    graph->members_.try_emplace(names[index], pool, names[index], state);
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await run_in_parallel(pool.get_runtime(), names.size(),
                                              kMaxConcurrentLoadCount, load_member));
  graph->members_.try_emplace(own_name, pool, own_name, own_state);
  co_return std::unique_ptr<const FollowGraph>(std::move(graph));
}

const MemberView* FollowGraph::find_member(const std::string& name) const {
  const auto member = members_.find(name);
  return member == members_.end() ? nullptr : &member->second;
}

std::set<std::string> FollowGraph::list_receivers(const std::string& table,
                                                  const std::string& source) const {
  std::set<std::string> receivers{source};
  for (std::vector pending{source}; !pending.empty();) {
    const std::string relay = pending.back();
    pending.pop_back();
    for (const auto& [name, member] : members_) {
      if (member.follows_table(relay, table) && receivers.insert(name).second)
        pending.push_back(name);
    }
  }
  return receivers;
}

Task<Result<WritersByTable>> list_inherited_sources(Pool& pool, std::string new_writer,
                                                    const NamespaceState& own_state,
                                                    std::set<std::string> old_writers,
                                                    std::vector<std::string> tables) {
  WritersByTable sources;
  const MemberView own(pool, new_writer, own_state);
  std::erase_if(tables,
                [&](const auto& table) { return own.list_unfollowed_writers(table).empty(); });
  if (tables.empty()) co_return sources;
  CO_RETURN_IF_ERROR(co_await read_state_and_catalog(pool));
  const bool may_be_retained = may_have_retained_replicas(*pool.get_cached_state());
  const auto members = may_be_retained ? std::nullopt : std::optional(old_writers);
  CO_ASSIGN_OR_RETURN(const auto graph,
                      co_await FollowGraph::load(pool, new_writer, own_state, members));
  // The state of a damaged member is empty.
  const auto damaged = std::ranges::find_if(old_writers, [&](const std::string& old_writer) {
    const Registration* registration = pool.get_cached_state()->find_registration(old_writer);
    return registration != nullptr && !registration->is_dropped &&
           graph->find_member(old_writer) != nullptr &&
           graph->find_member(old_writer)->get_state().sequence == 0;
  });
  if (damaged != old_writers.end() && may_be_retained) {
    co_return make_error(ErrorCode::storage_unavailable,
                         "the log of member={} is damaged, so the writers that it follows for "
                         "table={} are unknown; run `blobpool repair`",
                         *damaged, tables.front());
  }
  for (const std::string& table : tables) {
    for (const std::string& writer :
         graph->get_members().at(new_writer).list_unfollowed_writers(table)) {
      const std::set<std::string> receivers = graph->list_receivers(table, writer);
      const auto has_current_replicas = [&](const std::string& old_writer) {
        const MemberView* member = graph->find_member(old_writer);
        return member != nullptr && (!may_be_retained || receivers.contains(old_writer)) &&
               member->list_writers(table).contains(writer);
      };
      // No replica in the pool is retained then, so a further link deletes none.
      if (damaged != old_writers.end() || std::ranges::any_of(old_writers, has_current_replicas))
        sources[table].insert(writer);
    }
  }
  co_return sources;
}

}  // namespace blobpool
