#include "member/catalog.h"

#include "blobpool/names.h"
#include "member/conflicts.h"
#include "member/position.h"
#include "member/snapshots/snapshot_tables.h"

namespace blobpool {

PartInfo make_part_info(std::string part, const Ref& ref) {
  return {std::move(part), ref.byte_count, ref.content_hash, ref.attributes,
          std::max(ref.modified_at, kUnknownTime)};
}

std::unexpected<Error> make_part_not_found(const RefName& name) {
  return make_error(ErrorCode::not_found, "table={} has no part={}", get_source_table(name.first),
                    name.second);
}

Task<Result<std::vector<TableInfo>>> list_tables(const CatalogServices& services,
                                                 ListOptions options) {
  CO_ASSIGN_OR_RETURN(const NamespaceState* state,
                      co_await wait_for_position(services, options.min_position));
  CO_ASSIGN_OR_RETURN(const std::string root, find_snapshot_prefix(state->refs, options.snapshot));
  if (options.snapshot.empty())
    CO_RETURN_IF_ERROR(services.follower.get_catalog_availability(options.prefix));
  const std::string prefix = root + options.prefix;
  const std::string first_visible_name(1, kHiddenTablePrefix + 1);
  const LayeredRefs::Tables& tables = state->refs.get_tables();
  std::vector<TableInfo> infos;
  for (auto entry = tables.lower_bound(
           root + std::max({options.prefix, options.start_after + '\0', first_visible_name}));
       entry != tables.end() && entry->first.starts_with(prefix) && infos.size() < options.limit;
       ++entry) {
    const auto& [name, table] = *entry;
    infos.push_back({name.substr(root.size()), table.part_count, table.byte_count});
    if (!options.includes_writers) continue;
    infos.back().writers.assign_range(services.follower.get_table_writers().get_writers(name));
    infos.back().is_replica = services.follower.is_replica(name);
  }
  co_return infos;
}

Task<Result<std::vector<CatalogTable>>> list_catalog(const CatalogServices& services) {
  Pool& pool = services.pool;
  CO_ASSIGN_OR_RETURN(const auto catalog,
                      co_await pool.get_catalog_client().read_catalog(pool.make_request_options()));
  std::vector<CatalogTable> tables;
  for (const auto& [name, entry] : catalog->tables) {
    tables.push_back({.name = name,
                      .kind = entry.kind,
                      .writers = {std::from_range, entry.writers},
                      .epoch = entry.epoch,
                      .is_ambiguous = entry.is_ambiguous});
    for (const auto& [new_writer, move] : entry.moves)
      tables.back().pending_moves.push_back({{std::from_range, move.old_writers}, new_writer});
  }
  co_return tables;
}

Task<Result<std::string>> wait_for_table(const CatalogServices& services, std::string table,
                                         std::string min_position, std::string snapshot) {
  // A snapshot does not depend on the table's sources.
  CO_ASSIGN_OR_RETURN(
      const NamespaceState* state,
      co_await wait_for_position(services, std::move(min_position), snapshot.empty() ? table : ""));
  CO_ASSIGN_OR_RETURN(const std::string prefix, find_snapshot_prefix(state->refs, snapshot));
  co_return prefix + table;
}

Task<Result<RefList>> read_live_refs(const CatalogServices& services, RefName name) {
  co_return co_await read_with_nodes(services.own_namespace.get_memory().get_state().refs,
                                     make_lookup_options(services.runtime),
                                     [&](RefReader& reader) -> Result<RefList> {
                                       RETURN_IF_ERROR(services.own_namespace.get_live_state());
                                       return reader.get_refs(name.first, name.second);
                                     });
}

Task<Result<Ref>> find_ref(const CatalogServices& services, RefName name, ReadOptions options) {
  CO_RETURN_IF_ERROR(check_part_name(name.first, name.second));
  CO_ASSIGN_OR_RETURN(
      const std::string stored_table,
      co_await wait_for_table(services, name.first, options.min_position, options.snapshot));
  CO_ASSIGN_OR_RETURN(RefList refs, co_await read_live_refs(services, {stored_table, name.second}));
  if (options.snapshot.empty())
    CO_RETURN_IF_ERROR(services.follower.get_table_availability(
        name.first, refs.empty() ? TableUse::list_parts : TableUse::read_part));
  co_return select_ref(services.follower.get_table_writers(), name, std::move(refs),
                       options.origin);
}

}  // namespace blobpool
