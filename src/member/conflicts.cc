#include "member/conflicts.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "member/catalog.h"
#include "member/snapshots/snapshot_tables.h"
#include "refs/state/table_ranges.h"

namespace blobpool {
namespace {

RefList filter_refs(const RefList& refs, const auto& is_selected_origin) {
  RefList selected;
  for (const Ref& ref : refs) {
    if (is_selected_origin(ref.version.origin)) selected.push_back(ref);
  }
  return selected;
}

std::vector<std::string> list_origins(const TableWriters& writers, const RefList& refs) {
  std::set<std::string> origins;
  for (const Ref& ref : refs) origins.insert(writers.get_origin_name(ref.version.origin));
  return {origins.begin(), origins.end()};
}

}  // namespace

Result<Ref> select_ref(const TableWriters& writers, const RefName& name, RefList refs,
                       const std::string& origin) {
  const auto& [table, part] = name;
  if (refs.empty()) return make_part_not_found(name);
  if (!origin.empty()) {
    refs = filter_refs(refs, [&](NamespaceId id) { return writers.get_origin_name(id) == origin; });
    if (refs.empty()) {
      return make_error(ErrorCode::not_found, "table={} has no part={} from origin={}", table, part,
                        origin);
    }
  }
  if (!is_divergent(refs)) return get_visible_ref(refs);
  return make_error(ErrorCode::conflict,
                    "{} has different content from origin={}; select an origin, or "
                    "drop the part on one of them",
                    describe_ref_name(name),
                    fmt::join(list_origins(writers, refs), " and origin="));
}

PartInfo describe_part(const TableWriters& writers, std::string part, const RefList& refs) {
  PartInfo info = make_part_info(std::move(part), get_visible_ref(refs));
  info.is_conflicted = is_divergent(refs);
  if (info.is_conflicted) info.origins = list_origins(writers, refs);
  return info;
}

void describe_conflicts(const LayeredRefs& refs, MemberStatus& status) {
  for (const auto& [name, table] : get_visible_tables(refs)) {
    status.conflicted_part_count += table.divergent_parts.size();
    if (!table.divergent_parts.empty()) status.conflicted_tables.push_back(name);
  }
}

}  // namespace blobpool
