#include "clickhouse/disk/pending_handovers.h"

#include <absl/strings/strip.h>

#include <ranges>

namespace blobpool::clickhouse {

void PendingHandovers::observe_change(const VisibleChange& change) {
  const std::string& pool_table = change.part->get_table();
  if (!has_agent() || change.part->get_info().name != kDefinitionRef) return;
  const auto ref = parse_clickhouse_ref(pool_table, change.part->get_info());
  if (!ref) return;
  if (change.is_own) {
    promoted_tables_.try_emplace(pool_table);
    unloaded_uuids_.erase(ref->uuid);
  } else if (layout_.has_binding(ref->uuid) && !layout_.has_pending_drop(ref->uuid) &&
             !unloaded_uuids_.contains(ref->uuid) &&
             !layout_.is_uuid_of_other_table(ref->uuid, pool_table)) {
    demoted_definitions_.try_emplace(ref->uuid, change.part);
  }
}

void PendingHandovers::end_demotion(const std::string& uuid) {
  demoted_definitions_.erase(uuid);
  if (layout_.has_binding(uuid)) unloaded_uuids_.try_emplace(uuid);
}

FileStatus PendingHandovers::check_database_rename(const Node& definition) const {
  std::string_view database = definition.name;
  if (definition.parent->name != "metadata" || !absl::ConsumeSuffix(&database, ".sql")) return {};
  const std::string prefix = make_pool_table_name(database, "");
  for (const auto& [uuid, part] : demoted_definitions_) {
    if (part->get_table().starts_with(prefix) && layout_.is_bound_to_table(uuid, part->get_table()))
      return make_errno(EAGAIN);
  }
  return {};
}

void PendingHandovers::set_name_suspended(const std::string& pool_table, bool is_suspended) {
  suspended_names_.erase(pool_table);
  if (is_suspended) suspended_names_.insert(pool_table);
}

FileStatus PendingHandovers::check_names_not_suspended(const Node& file, const Node& new_parent,
                                                       std::string_view new_name) const {
  const std::string& uuid = get_definition_uuid(file);
  if (suspended_names_.empty() || !file.is_linked() || uuid.empty() ||
      uuid.starts_with(kLocalUuidPrefix)) {
    return {};
  }
  const auto is_suspended = [this](const Node& directory, std::string_view name) {
    const std::optional<TableName> table = layout_.find_table_name(directory, name);
    return table && suspended_names_.contains(make_pool_table_name(*table));
  };
  bool is_refused = is_suspended(*file.parent, file.name) || is_suspended(new_parent, new_name);
  // RENAME DATABASE renames each of its tables.
  if (const Node* directory = layout_.find_uuid_directory(uuid)) {
    for (const std::string_view name : directory->children | std::views::keys)
      is_refused = is_refused || is_suspended(*directory, name);
  }
  return is_refused ? make_errno(EAGAIN) : FileStatus();
}

void PendingHandovers::freeze_table(const std::string& pool_table) {
  if (const Node* definition = refs_.find_node({pool_table, std::string(kDefinitionRef)}))
    frozen_tables_[get_definition_uuid(*definition)] = pool_table;
}

void PendingHandovers::unfreeze_table(const std::string& pool_table) {
  frozen_tables_.erase_if([&](const auto& entry) {
    if (entry.second == pool_table) promoted_tables_.try_emplace(pool_table);
    return entry.second == pool_table;
  });
}

PendingHandovers::Listing PendingHandovers::list_tables() {
  Listing listing{
      .demoted_definitions{std::from_range, demoted_definitions_.get_map() | std::views::values},
      .frozen_tables{std::from_range, frozen_tables_.get_map() | std::views::values},
      .has_unloaded_table = !unloaded_uuids_.empty()};
  promoted_tables_.erase_if([this](const auto& entry) { return !is_own_table(entry.first); });
  for (const std::string& pool_table : promoted_tables_.get_map() | std::views::keys) {
    if (!listing.frozen_tables.contains(pool_table)) listing.promoted_tables.push_back(pool_table);
  }
  return listing;
}

}  // namespace blobpool::clickhouse
