#include "clickhouse/disk/writer_checks.h"

#include <absl/strings/strip.h>

#include <ranges>

#include "clickhouse/disk/definition_checker.h"
#include "clickhouse/disk/refusal.h"
#include "clickhouse/promotion/stored_definitions.h"
#include "clickhouse/sql/view_links.h"
#include "format/private_table.h"

namespace blobpool::clickhouse {
namespace {

bool is_table_definition(const Node& node) {
  return node.ref && node.ref->get_part_name() == kDefinitionRef;
}

bool is_follower_definition(const NodePointer& node) {
  return get_definition_uuid(*node).starts_with(kLocalUuidPrefix);
}

}  // namespace

Task<FileStatus> WriterChecks::admit_definition(NodePointer file, NodePointer directory,
                                                std::string name) {
  const std::string uuid = get_definition_uuid(*file);
  std::map<std::string, std::string> new_names;
  if (const auto location = layout_.locate_definition(*directory, name, uuid);
      location && location->name.second == kDefinitionRef) {
    const auto* state = std::get_if<DefinitionState>(&file->policy_state);
    const bool is_pooled = state == nullptr || state->is_pooled;
    // After an error, the mount refuses the name.
    std::ignore = co_await reclaim_name(location->name.first, is_pooled);
    if (!is_table_definition(*file)) co_return FileStatus();
    // A handover can remove the ref during the next wait.
    const std::string table = file->ref->get_table();
    // A local table has no followers, and after an EXCHANGE each name keeps its own.
    if (!is_pooled || refs_.find_node(location->name) != nullptr) {
      const Result<TableAccess> access = co_await member_.get_table_access(location->name.first);
      if (access && access->is_writable) co_return FileStatus();
    }
    new_names[table] = location->name.first;
  } else if (const Node* database = layout_.find_uuid_directory(uuid)) {
    for (const auto& [file_name, child] : database->children) {
      if (!is_table_definition(*child)) continue;
      new_names[child->ref->get_table()] = make_pool_table_name(
          absl::StripSuffix(name, ".sql"), absl::StripSuffix(file_name, ".sql"));
    }
  }
  for (const auto& [table, new_name] : new_names)
    CO_RETURN_IF_ERROR(co_await claim_name(table, new_name));
  co_return FileStatus();
}

Task<FileStatus> WriterChecks::check_drop(NodePointer file, ThreadId thread) {
  if (!file->is_linked() || layout_.is_scratch_directory(*file->parent)) co_return FileStatus();
  const NodePointer directory = file->parent->shared_from_this();
  const auto files = std::views::values(directory->children);
  if (std::ranges::none_of(files, is_follower_definition)) co_return FileStatus();
  const std::string subject = layout_.describe_definition(*directory, file->name);
  const ThreadId engine_thread = find_namespace_thread_(thread);
  if (const auto drop = co_await fetch_database_drop(run_query_, engine_thread)) {
    if (admit_database_drop(*drop, *directory, *file, thread)) co_return FileStatus();
    // ClickHouse has shut down every table of the database.
    for (const NodePointer& other : files) {
      if (is_follower_definition(other)) refused_drops_.try_emplace(get_definition_uuid(*other));
      tables_in_doubt_.add_interrupted_table(get_definition_uuid(*other));
      if (is_table_definition(*other) && !other->is_followed)
        local_reloads_.add_stopped_table(*other, thread);
    }
  } else if (is_follower_definition(file) &&
             co_await fetch_is_table_drop(run_query_, engine_thread)) {
    refused_drops_.try_emplace(get_definition_uuid(*file));
  } else {
    co_return FileStatus();
  }
  co_return refuse_write(EROFS, "the DROP of {} is refused: another member writes it", subject);
}

bool WriterChecks::admit_database_drop(const DatabaseDrop& drop, const Node& directory,
                                       const Node& file, ThreadId thread) {
  // TRUNCATE would keep the database, and so let a Merge table answer without the followed rows.
  if (drop.is_truncate) return false;
  // If DROP were refused, neither of two writers that share a database could drop it.
  if (layout_.has_own_table(directory.name)) shared_drop_ids_[thread] = drop.query_id;
  if (shared_drop_ids_[thread] != drop.query_id) return false;
  if (const std::optional<TableName> name = layout_.find_table_name(directory, file.name))
    placeholders_.record_dropped_table(*name);
  return true;
}

FileStatus WriterChecks::check_detached_flag(const Node& directory, std::string_view name) {
  const Node* definition =
      absl::ConsumeSuffix(&name, ".detached") ? directory.find_child(name) : nullptr;
  if (definition == nullptr || !get_definition_uuid(*definition).starts_with(kLocalUuidPrefix))
    return {};
  refused_drops_.try_emplace(get_definition_uuid(*definition));
  return refuse_write(EROFS, "the DETACH of {} is refused: another member writes it",
                      layout_.describe_definition(directory, name));
}

std::set<std::string> WriterChecks::take_refused_drops() {
  auto uuids = std::views::keys(refused_drops_.get_map()) | std::ranges::to<std::set>();
  for (const std::string& uuid : uuids) refused_drops_.erase(uuid);
  return uuids;
}

Task<Status> WriterChecks::check_local_tables() {
  std::map<std::string, NodePointer> definitions;
  tree_.get_root().find_child(kClickHouseDisk)->visit_subtree([&](Node& node) {
    const auto* state = std::get_if<DefinitionState>(&node.policy_state);
    if (state != nullptr && !state->is_pooled && !node.is_followed) {
      const std::optional<RefLocation> location = layout_.locate_ref(node);
      if (location && location->name.second == kDefinitionRef)
        definitions[location->name.first] = node.shared_from_this();
    }
    return node.is_plain_directory();
  });
  for (const auto& [table, file] : definitions) {
    CO_ASSIGN_OR_RETURN(const TableAccess access, co_await member_.get_table_access(table));
    if (access.is_writable || has_other_writer(access)) continue;
    const auto text = co_await contents_.read_text(*file->content, kMaxStatementSize);
    if (!text || classify_definition(*text).placement != Placement::pool)
      co_return make_error(ErrorCode::overloaded, "the handover includes the local table={}",
                           table);
  }
  co_return Status();
}

bool WriterChecks::has_other_writer(const TableAccess& access) const {
  return !access.writer.empty() &&
         access.writer != absl::StripPrefix(private_table_, kPrivateTablePrefix);
}

Task<Status> WriterChecks::reclaim_name(std::string table, bool is_pooled) {
  const bool is_replacement = table.contains(fmt::format(".{}", kReplacementPrefix));
  if (is_pooled && !is_replacement) co_return Status();
  CO_ASSIGN_OR_RETURN(const TableAccess access, co_await member_.get_table_access(table));
  if (access.is_writable || !has_other_writer(access)) co_return Status();
  // Such a name has a random suffix, so one claim covers them all.
  if (is_replacement)
    co_return co_await member_.claim_unused_names(fmt::format("*.{}*", kReplacementPrefix));
  CO_ASSIGN_OR_RETURN(const TableAccess all_names, co_await member_.get_table_access("*"));
  if (all_names.is_writable) co_return Status();
  const auto definitions = co_await read_writer_definitions(member_, access.writer);
  if (!has_error(definitions, ErrorCode::not_found)) CO_RETURN_IF_ERROR(definitions);
  for (const auto& [view, text] : definitions.value_or(StoredDefinitions())) {
    const auto source = parse_view_links(text, "").value_or(ViewLinks()).source;
    if (!source || make_pool_table_name(*source) != table || definitions->contains(table)) continue;
    log_event(LogLevel::warning, "clickhouse_write_refused",
              "inserts into table={} would skip the materialized view={}; create it on member={}",
              table, view, access.writer);
    co_return Status();
  }
  std::ranges::replace_if(
      table, [](char byte) { return std::string_view("*[\\").contains(byte); }, '?');
  co_return co_await member_.claim_unused_names(table);
}

Task<FileStatus> WriterChecks::claim_name(std::string table, std::string new_name) {
  if (table == new_name || is_temporary_table(table) || is_temporary_table(new_name))
    co_return FileStatus();
  const Result<TableAccess> access = co_await member_.get_table_access(table);
  if (access && !access->is_writable) co_return make_errno(EROFS);
  const Status status = co_await member_.claim_table_name(table, new_name);
  if (status) co_return FileStatus();
  co_return refuse_write(status.error().is_transient() ? EAGAIN : EPERM,
                         "the followers of the promoted table={} would not follow new_name={}: {}",
                         table, new_name, status.error());
}

}  // namespace blobpool::clickhouse
