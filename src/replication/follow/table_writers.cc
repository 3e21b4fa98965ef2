#include "replication/follow/table_writers.h"

#include <algorithm>
#include <ranges>

#include "replication/follow/source_selection.h"

namespace blobpool {

std::string TableWriters::get_origin_name(NamespaceId origin) const {
  if (const Registration* registration = pool_state_->find_registration(origin)) {
    return registration->name;
  }
  const auto former = pool_state_->former_members.find(origin);
  return former == pool_state_->former_members.end() ? format_as(origin) : former->second;
}

std::string TableWriters::get_writer(const std::string& table, NamespaceId origin) const {
  return summary_.get_catalog().get_ref_writer(table, get_origin_name(origin));
}

std::set<std::string> TableWriters::get_writers(const std::string& table) const {
  const TableEntry* entry = summary_.get_catalog().find_entry(table);
  std::set<std::string> writers;
  if (entry != nullptr && entry->writers.contains(own_name_)) writers.insert(own_name_);
  const auto vector = summary_.get_version_vectors().find(table);
  if (vector == summary_.get_version_vectors().end()) return writers;
  for (const NamespaceId origin : vector->second | std::views::keys) {
    std::string writer = get_writer(table, origin);
    // The vector also has the origins of a dropped table with this name.
    if (entry == nullptr || entry->writers.contains(writer)) writers.insert(std::move(writer));
  }
  return writers.empty() && entry != nullptr ? entry->writers : writers;
}

bool TableWriters::is_dropped_member(const std::string& member) const {
  const Registration* registration = pool_state_->find_registration(member);
  // The member may have registered after `pool_state_` was read.
  return registration != nullptr
             ? registration->is_dropped
             : std::ranges::contains(pool_state_->former_members | std::views::values, member);
}

std::optional<std::string> TableWriters::find_other_writer(const std::string& table) const {
  for (const std::string& writer : get_writers(table)) {
    if (writer != own_name_ && !is_dropped_member(writer)) return writer;
  }
  return std::nullopt;
}

bool TableWriters::is_own_origin(const std::string& table, NamespaceId origin) const {
  if (get_writer(table, origin) != own_name_) return false;
  const TableEntry* entry = summary_.get_catalog().find_entry(table);
  if (entry == nullptr) return true;
  if (entry->is_ambiguous) return false;
  const auto move = entry->moves.find(own_name_);
  if (move == entry->moves.end()) return true;
  // A pending move can also cover a table that this member was already writing.
  const auto was_shared = [&](const std::string& old_writer) {
    const auto former = entry->former_writers.find(old_writer);
    return former != entry->former_writers.end() &&
           former->second.role == FormerRole::shared_writer;
  };
  return get_origin_name(origin) == own_name_ &&
         std::ranges::any_of(move->second.old_writers, was_shared);
}

SourceFilters TableWriters::make_stored_filters() const {
  return make_rule_filters(summary_.get_follow_rules().current, summary_.get_catalog(),
                           *pool_state_, own_name_);
}

}  // namespace blobpool
