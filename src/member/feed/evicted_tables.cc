// The part of PartTracker that evicts and loads tables.

#include "format/private_table.h"
#include "member/catalog.h"
#include "member/feed/part_tracker.h"
#include "refs/state/table_ranges.h"

namespace blobpool {

std::set<std::string> PartTracker::select_initial_evictions(RefReader& reader) const {
  const auto tables = get_visible_tables(reader.get_layered_refs());
  std::uint64_t ref_count = 0;
  for (const auto& [name, table] : tables) ref_count += table.part_count;
  std::set<std::string> names;
  if (ref_count <= options_.max_ref_count) return names;
  for (const std::string& table : tables | std::views::keys) {
    if (!table.starts_with(kPrivateTablePrefix) && !has_definition(reader, table))
      names.insert(table);
  }
  return names;
}

bool PartTracker::has_definition(RefReader& reader, const std::string& table) const {
  return std::ranges::any_of(options_.definition_names, [&](const std::string& part) {
    return !reader.get_refs(table, part).empty();
  });
}

bool PartTracker::is_engine_part(const std::string& table, const PartInfo& info) const {
  return options_.definition_names.contains(info.name) ||
         (services_.parse_table_id != nullptr && !services_.parse_table_id(table, info).id.empty());
}

void PartTracker::require_engine_tables(const Transaction& transaction) {
  for (const NamedRef& put : transaction.puts) {
    if (evicted_tables_.contains(put.table) &&
        is_engine_part(put.table, make_part_info(put.part, put.ref))) {
      required_tables_.insert(put.table);
    }
  }
}

std::vector<PartTracker::PartPointer> PartTracker::list_table_parts(
    const std::string& table) const {
  return {parts_.lower_bound(RefName(table, "")), parts_.lower_bound(RefName(table + '\0', ""))};
}

Task<Status> PartTracker::load_tables(std::set<std::string> tables) {
  const auto try_load = [&](RefReader& reader) -> Status {
    RETURN_IF_ERROR(try_reconcile(reader));
    std::erase_if(tables,
                  [&](const std::string& table) { return !evicted_tables_.contains(table); });
    if (tables.empty()) return {};
    RETURN_IF_ERROR(services_.own_namespace.get_live_state());
    for (const std::string& table : tables) reader.require_table(table);
    for (const std::string& table : tables) {
      const std::vector<NamedRef> refs = reader.list_refs(table);
      if (!reader.is_complete()) break;
      ChangedNames changed;
      for (const NamedRef& named : refs) put_part(named.get_name(), named.ref, changed);
      mark_table_loaded(table, changed);
      publish_changes(std::move(changed));
    }
    return {};
  };
  co_return co_await read_with_nodes(services_.own_namespace.get_memory().get_state().refs,
                                     make_lookup_options(services_.runtime), try_load);
}

bool PartTracker::try_evict_table(const std::string& table) {
  const std::vector<PartPointer> parts = list_table_parts(table);
  const auto is_resident = [&](const PartPointer& part) {
    return is_engine_part(table, part->get_info());
  };
  if (is_stale_ || !complete_feed_token_.expired() || parts.empty() ||
      table.starts_with(kPrivateTablePrefix) || std::ranges::any_of(parts, is_resident)) {
    return false;
  }
  evicted_tables_.insert(table);
  for (const PartPointer& part : parts) {
    if (part->get_info().is_conflicted) erase_part(part);
  }
  return true;
}

void PartTracker::erase_unheld_parts(const std::string& table) {
  // That of `parts_`, and that of the list.
  constexpr long kOwnReferenceCount = 2;
  for (const PartPointer& part : list_table_parts(table)) {
    if (part.use_count() != kOwnReferenceCount) continue;
    erase_part(part);
    part->mark_untracked();
  }
}

std::optional<VisibleChange> PartTracker::update_held_parts(const RefName& name,
                                                            const PartPointer& dropped) {
  const TableWriters writers = services_.follower.get_table_writers();
  const auto [begin, end] = parts_.equal_range(name);
  for (const PartPointer& part : std::ranges::subrange(begin, end))
    part->set_own(writers.is_own_origin(name.first, part->get_version().origin));
  return dropped ? std::optional(VisibleChange{dropped, true, dropped->is_own}) : std::nullopt;
}

}  // namespace blobpool
