#include "member/snapshots/snapshot_tables.h"

#include "blobpool/names.h"
#include "gc/round/head_set.h"
#include "member/conflicts.h"

namespace blobpool {

std::string make_snapshot_prefix(std::string_view snapshot) {
  return fmt::format("{0}{1}{0}", kHiddenTablePrefix, snapshot);
}

Result<std::string> find_snapshot_prefix(const LayeredRefs& refs, std::string_view snapshot) {
  if (snapshot.empty()) return "";
  RETURN_IF_ERROR(check_name("snapshot", snapshot));
  std::string prefix = make_snapshot_prefix(snapshot);
  const auto first = refs.get_tables().lower_bound(prefix);
  if (first != refs.get_tables().end() && first->first.starts_with(prefix)) return prefix;
  return make_snapshot_not_found(snapshot);
}

std::unexpected<Error> make_snapshot_not_found(std::string_view snapshot) {
  return make_error(ErrorCode::not_found, "there is no snapshot={}", snapshot);
}

std::string get_source_table(const std::string& stored_table) {
  return stored_table.substr(stored_table.rfind(kHiddenTablePrefix) + 1);
}

std::string describe_ref_name(const RefName& name) {
  const auto [table, snapshot] = gc::TableName::parse(name.first);
  const std::string text = fmt::format("table={} part={}", table, name.second);
  return snapshot.empty() ? text : fmt::format("snapshot={} {}", snapshot, text);
}

Status check_tables_recovered(const Follower& follower, const std::string& table) {
  Status status = follower.get_catalog_availability(table);
  if (status || table.empty()) return status;
  return follower.get_table_availability(table, TableUse::list_parts);
}

Status copy_table(TransactionBuilder& builder, const TableWriters& writers,
                  const std::string& from_table, const std::string& to_table,
                  const std::string& origin) {
  for (const std::string& part : builder.list_differing_parts(from_table, to_table)) {
    const RefName name(from_table, part);
    const RefName target(to_table, part);
    if (builder.find_ref(name) == nullptr) {
      if (builder.find_ref(target) != nullptr) builder.drop_part(target);
      continue;
    }
    RefList saved = builder.get_refs(name);
    // Refs with equal content can differ in their attributes, which identify an engine's table.
    const bool selects_origin =
        is_divergent(saved) || (!origin.empty() && std::ranges::any_of(saved, [&](const Ref& ref) {
          return writers.get_origin_name(ref.version.origin) == origin;
        }));
    if (!selects_origin) saved = select_snapshot_refs(writers, from_table, std::move(saved));
    ASSIGN_OR_RETURN(Ref ref, select_ref(writers, name, saved, selects_origin ? origin : ""));
    const RefList current = select_snapshot_refs(writers, to_table, builder.get_refs(target));
    if (current.empty() || is_divergent(current) ||
        current.front().content_hash != ref.content_hash ||
        get_visible_ref(current).attributes != ref.attributes) {
      builder.overwrite_ref(target, std::move(ref));
    }
  }
  return {};
}

}  // namespace blobpool
