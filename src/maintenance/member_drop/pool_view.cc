#include "maintenance/member_drop/pool_view.h"

#include <algorithm>
#include <ranges>

#include "replication/follow/table_writers.h"

namespace blobpool::gc {
namespace {

Task<Status> find_written_tables(const PoolView& view, MemberView& member) {
  const NamespaceState& state = *member.state;
  for (const auto& [table, versions] : state.summary.get_version_vectors()) {
    if (!is_cataloged_table(table) || state.refs.get_table(table).part_count == 0) continue;
    std::map<NamespaceId, std::string> departing_writers;
    std::set<std::string> writers;
    for (const NamespaceId origin : versions | std::views::keys) {
      const std::string& writer = *writers.insert(view.get_writer(member, table, origin)).first;
      if (std::ranges::contains(view.departing, writer, &MemberView::get_name))
        departing_writers.emplace(origin, writer);
    }
    if (departing_writers.empty()) continue;
    if (writers.size() == 1) {
      member.tables_by_writer[*writers.begin()].insert(table);
      continue;
    }
    const auto list_refs = [&](RefReader& reader) -> Result<std::vector<NamedRef>> {
      return reader.list_refs(table);
    };
    CO_ASSIGN_OR_RETURN(const auto refs,
                        co_await read_with_nodes(state.refs, Job::kBulkOptions, list_refs));
    for (const NamedRef& named : refs) {
      const auto writer = departing_writers.find(named.ref.version.origin);
      if (writer != departing_writers.end()) member.tables_by_writer[writer->second].insert(table);
    }
  }
  co_return Status();
}

Task<Status> read_member_view(Pool& pool, const PoolView& view, MemberView& member,
                              bool is_damaged) {
  const NamespaceId id = member.registration.namespace_id;
  Result<EffectiveHead> current = co_await read_head(pool, id, make_request_options(pool));
  if (has_error(current, ErrorCode::corrupt)) co_return Status();
  CO_ASSIGN_OR_RETURN(member.current, std::move(current));
  if (member.is_retired() || is_damaged) co_return Status();
  const Head& head = member.current->get_presumed_head();
  const auto read_state = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(member.state, co_await load_state(std::make_shared<NodeCache>(pool), head,
                                                          Job::kBulkOptions));
    NamespaceSummary& summary = member.state->summary;
    summary.apply_transaction(
        {.catalog = summary.select_catalog_changes(*view.catalog, member.get_name())});
    co_return co_await find_written_tables(view, member);
  };
  const Status status = co_await read_state();
  if (status || !is_damage_error(status.error())) co_return status;
  member.state.reset();
  member.tables_by_writer.clear();
  // An object is lost only if the head still names it.
  CO_ASSIGN_OR_RETURN(const EffectiveHead next,
                      co_await read_head(pool, id, make_request_options(pool)));
  if (next.get_presumed_head().get_log_keys() == head.get_log_keys()) co_return Status();
  co_return make_error(ErrorCode::overloaded, "the log of member={} has changed during the check",
                       member.get_name());
}

}  // namespace

std::set<std::string> PoolView::list_claimed_tables(const MemberView& member) const {
  std::set<std::string> tables;
  for (const auto& [table, entry] : catalog->tables) {
    if (entry.writers.contains(member.get_name())) tables.insert(table);
  }
  return tables;
}

std::string PoolView::get_writer(const MemberView& member, const std::string& table,
                                 NamespaceId origin) const {
  return TableWriters(member.state->summary, pool_state, member.get_name())
      .get_writer(table, origin);
}

Task<Result<PoolView>> read_pool_view(Job& job, std::vector<NamespaceId> departing_ids,
                                      std::set<NamespaceId> damaged_ids) {
  Pool& pool = job.get_pool();
  PoolView view;
  const auto read_registrations = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(PoolState state, co_await pool.read_state(make_request_options(pool)));
    view.pool_state = std::make_shared<const PoolState>(std::move(state));
    CO_ASSIGN_OR_RETURN(
        view.catalog, co_await pool.get_catalog_client().read_catalog(make_request_options(pool)));
    co_return Status();
  };
  const auto read_members = [&](std::vector<MemberView>& members) -> Task<Status> {
    co_return co_await run_in_parallel(
        job.get_runtime(), members.size(), kNamespaceConcurrency, [&](std::size_t index) {
          MemberView& member = members[index];
          return read_member_view(pool, view, member,
                                  damaged_ids.contains(member.registration.namespace_id));
        });
  };
  CO_RETURN_IF_ERROR(co_await read_registrations());
  for (const Registration& registration : view.pool_state->registrations) {
    if (std::ranges::contains(departing_ids, registration.namespace_id))
      view.departing.push_back({registration});
  }
  CO_RETURN_IF_ERROR(co_await read_members(view.departing));
  // A member that registers later reads those heads after this call has.
  CO_RETURN_IF_ERROR(co_await read_registrations());
  for (const Registration& registration : view.pool_state->registrations) {
    if (!registration.is_dropped &&
        !std::ranges::contains(departing_ids, registration.namespace_id))
      view.remaining.push_back({registration});
  }
  CO_RETURN_IF_ERROR(co_await read_members(view.remaining));
  std::erase_if(view.remaining, std::mem_fn(&MemberView::is_retired));
  co_return view;
}

}  // namespace blobpool::gc
