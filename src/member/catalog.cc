#include "member/catalog.h"

#include "member/conflicts.h"
#include "member/names.h"
#include "member/position.h"

namespace blobpool {
namespace {

std::string_view get_name(const RefTable::Tables::value_type& table) { return table.first; }
std::string_view get_name(const PartEntry& part) { return part.get_name(); }

/// Converts the entries of a sorted container that `options` selects, and that follow `min_name`.
template <typename Info, typename Entries>
std::vector<Info> list_entries(const Entries& entries, const ListOptions& options,
                               const std::string& min_name, const auto& convert) {
  const std::string& first_name = std::max(options.prefix, min_name);
  std::vector<Info> infos;
  for (auto entry = options.start_after < first_name ? entries.lower_bound(first_name)
                                                     : entries.upper_bound(options.start_after);
       entry != entries.end() && get_name(*entry).starts_with(options.prefix) &&
       infos.size() < options.limit;
       ++entry) {
    infos.push_back(convert(*entry));
  }
  return infos;
}

}  // namespace

PartInfo make_part_info(std::string part, const Ref& ref) {
  return {std::move(part), ref.byte_count, ref.content_hash, ref.attributes,
          std::max(ref.modified_at, kUnknownTime)};
}

std::unexpected<Error> make_part_not_found(const RefName& name) {
  return make_error(ErrorCode::not_found, "table={} has no part={}", name.first, name.second);
}

Task<Result<std::vector<TableInfo>>> list_tables(Services& services, ListOptions options) {
  CO_ASSIGN_OR_RETURN(const NamespaceState* state,
                      co_await wait_for_position(services, options.min_position));
  const std::string first_visible_name(1, kHiddenTablePrefix + 1);
  co_return list_entries<TableInfo>(state->refs.get_tables(), options, first_visible_name,
                                    [](const RefTable::Tables::value_type& entry) {
                                      const auto& [name, table] = entry;
                                      return TableInfo{name, table.parts.size(), table.byte_count};
                                    });
}

Task<Result<std::vector<PartInfo>>> list_parts(Services& services, std::string table,
                                               ListOptions options) {
  CO_RETURN_IF_ERROR(check_name("table", table));
  CO_ASSIGN_OR_RETURN(const NamespaceState* state,
                      co_await wait_for_position(services, options.min_position, table));
  const TableWriters writers = services.follower.get_table_writers();
  co_return list_entries<PartInfo>(
      state->refs.get_parts(table), options, "", [&](const PartEntry& part) {
        return describe_part(writers, table, std::string(part.get_name()), part.get_refs());
      });
}

Task<Result<Ref>> find_ref(Services& services, RefName name, ReadOptions options) {
  CO_RETURN_IF_ERROR(check_part_name(name.first, name.second));
  CO_ASSIGN_OR_RETURN(
      const NamespaceState* state,
      co_await wait_for_position(services, std::move(options.min_position), name.first));
  co_return select_ref(services.follower.get_table_writers(), name,
                       state->refs.get_refs(name.first, name.second), options.origin);
}

}  // namespace blobpool
