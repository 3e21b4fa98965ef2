#include "member/conflicts.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/hashing.h"
#include "blobpool/names.h"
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

RefList make_refs(const std::vector<std::pair<NamespaceId, Hash>>& contents) {
  RefList refs;
  for (const auto& [origin, content_hash] : contents)
    refs.push_back({.content_hash = content_hash, .version = {origin}});
  return refs;
}

}  // namespace

RefList select_live_refs(const TableWriters& writers, const std::string& table, RefList refs) {
  if (!is_divergent(refs) && !is_hidden_table(table)) return refs;
  return select_snapshot_refs(writers, table, std::move(refs));
}

RefList select_snapshot_refs(const TableWriters& writers, const std::string& table, RefList refs) {
  const bool has_equal_attributes =
      std::ranges::adjacent_find(refs, std::not_equal_to(), &Ref::attributes) == refs.end();
  if (has_equal_attributes && !is_divergent(refs)) return refs;
  const std::string source_table(get_source_table(table));
  refs = filter_refs(refs, [&](NamespaceId origin) {
    return std::ranges::none_of(refs, [&](const Ref& other) {
      return writers.is_predecessor(source_table, origin, other.version.origin);
    });
  });
  const RefList live_refs = filter_refs(
      refs, [&](NamespaceId origin) { return writers.is_live_origin(source_table, origin); });
  return live_refs.empty() ? refs : live_refs;
}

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
  refs = select_live_refs(writers, table, std::move(refs));
  if (!is_divergent(refs)) return get_visible_ref(refs);
  return make_error(ErrorCode::conflict,
                    "{} has different content from origin={}; select an origin, or "
                    "drop the part on one of them",
                    describe_ref_name(name),
                    fmt::join(list_origins(writers, refs), " and origin="));
}

PartInfo describe_part(const TableWriters& writers, const std::string& table, std::string part,
                       RefList refs) {
  refs = select_live_refs(writers, table, std::move(refs));
  PartInfo info = make_part_info(std::move(part), get_visible_ref(refs));
  info.is_conflicted = is_divergent(refs);
  if (info.is_conflicted) info.origins = list_origins(writers, refs);
  return info;
}

Status check_replica_drops(const TableWriters& writers, const TransactionBuilder& builder) {
  for (const std::string& table : builder.get_written_tables()) {
    const std::optional<std::string> writer = writers.find_following_writer(table);
    if (!writer) continue;
    for (const NamedRef& drop : builder.make_transaction().drops) {
      if (drop.table != table || drop.ref.version.origin == builder.get_version().origin) continue;
      return make_error(ErrorCode::conflict,
                        "the writer of table={} is member={}, which follows this member since a "
                        "promotion and would lose part={} too; change the part there",
                        table, *writer, drop.part);
    }
  }
  return {};
}

Status check_replica_relink(const TableWriters& writers, const RefName& name) {
  const std::optional<std::string> writer = writers.find_following_writer(name.first);
  if (!writer) return {};
  return make_error(ErrorCode::conflict,
                    "the writer of table={} is member={}, which follows this member since a "
                    "promotion and would lose part={} with the relinked ref; this member already "
                    "follows the table",
                    name.first, *writer, name.second);
}

void describe_conflicts(const TableWriters& writers, const LayeredRefs& refs,
                        MemberStatus& status) {
  for (const auto& [name, table] : get_visible_tables(refs)) {
    const std::size_t part_count = list_conflicted_parts(writers, name, table).size();
    status.conflicted_part_count += part_count;
    if (part_count > 0) status.conflicted_tables.push_back(name);
  }
}

std::vector<std::string> list_conflicted_parts(const TableWriters& writers, const std::string& name,
                                               const StoredTable& table) {
  std::vector<std::string> parts;
  for (const auto& [part, contents] : table.divergent_parts) {
    if (is_divergent(select_live_refs(writers, name, make_refs(contents)))) parts.push_back(part);
  }
  return parts;
}

std::uint64_t compute_selection_checksum(const TableWriters& writers, const LayeredRefs& refs) {
  std::uint64_t checksum = 0;
  for (const auto& [name, table] : get_visible_tables(refs)) {
    for (const auto& [part, contents] : table.divergent_parts) {
      const RefList live_refs = select_live_refs(writers, name, make_refs(contents));
      if (live_refs.size() == contents.size()) continue;
      for (const Ref& ref : live_refs) {
        checksum +=
            compute_checksum(part, compute_checksum(name, std::to_underlying(ref.version.origin)));
      }
    }
  }
  return checksum;
}

}  // namespace blobpool
