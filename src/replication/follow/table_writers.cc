#include "replication/follow/table_writers.h"

#include <algorithm>
#include <ranges>

#include "replication/follow/source_selection.h"

namespace blobpool {

std::string TableWriters::get_origin_name(NamespaceId origin) const {
  if (const Registration* registration = pool_state_->find_registration(origin)) {
    return registration->name;
  }
  if (const auto former = pool_state_->former_members.find(origin);
      former != pool_state_->former_members.end()) {
    return former->second;
  }
  for (const Handover& handover : summary_.get_handover_set().get_handovers()) {
    if (handover.old_namespace_id == origin) return handover.old_writer;
    if (handover.new_namespace_id == origin) return handover.new_writer;
  }
  return format_as(origin);
}

std::string TableWriters::get_writer(const std::string& table, NamespaceId origin) const {
  const std::string name = get_origin_name(origin);
  const std::string* successor = summary_.get_handover_set().find_successor(table, name);
  return successor == nullptr ? name : *successor;
}

std::set<std::string> TableWriters::get_writers(const std::string& table) const {
  const auto vector = summary_.get_version_vectors().find(table);
  if (vector == summary_.get_version_vectors().end()) return {};
  std::set<std::string> writers;
  for (const NamespaceId origin : vector->second | std::views::keys) {
    writers.insert(get_writer(table, origin));
  }
  return writers;
}

bool TableWriters::is_live_origin(const std::string& table, NamespaceId origin) const {
  const std::string* successor =
      summary_.get_handover_set().find_successor(table, get_origin_name(origin));
  const Registration* registration = successor == nullptr
                                         ? pool_state_->find_registration(origin)
                                         : pool_state_->find_registration(*successor);
  if (successor != nullptr && registration == nullptr) {
    // The successor may have registered after `pool_state_` was read.
    return !std::ranges::contains(pool_state_->former_members | std::views::values, *successor);
  }
  return registration != nullptr && !registration->is_dropped &&
         registration == pool_state_->find_registration(registration->name);
}

std::optional<std::string> TableWriters::find_other_writer(const std::string& table) const {
  const auto vector = summary_.get_version_vectors().find(table);
  if (vector == summary_.get_version_vectors().end()) return std::nullopt;
  for (const NamespaceId origin : vector->second | std::views::keys) {
    std::string writer = get_writer(table, origin);
    if (writer != own_name_ && is_live_origin(table, origin)) return writer;
  }
  return std::nullopt;
}

std::optional<std::string> TableWriters::find_following_writer(const std::string& table) const {
  const std::vector<Handover>& handovers = summary_.get_handover_set().get_handovers();
  std::set<std::string> followers{own_name_};
  for (const Handover& handover : handovers | std::views::reverse) {
    if (followers.contains(handover.new_writer) && handover.covers_table(table))
      followers.insert(handover.old_writer);
  }
  if (followers.size() == 1 || get_writers(table).contains(own_name_)) return std::nullopt;
  for (const SkippedVersions& entry : summary_.list_versions(table)) {
    std::string writer = get_writer(table, entry.version.origin);
    // A member that does not follow the writer has taken the table over, and never returned it.
    if (followers.contains(writer) && is_live_origin(table, entry.version.origin) &&
        make_stored_filters()[writer].matches_table(table))
      return writer;
  }
  return std::nullopt;
}

bool TableWriters::is_own_origin(const std::string& table, NamespaceId origin) const {
  if (get_writer(table, origin) != own_name_) return false;
  const HandoverSet& handovers = summary_.get_handover_set();
  if (handovers.check_write(table, own_name_)) return true;
  // A pending handover can also cover a table that this member was already writing.
  const std::string name = get_origin_name(origin);
  const std::string* successor = handovers.find_successor(table, name, own_name_);
  return (successor == nullptr ? name : *successor) == own_name_;
}

std::vector<std::string> TableWriters::list_own_tables(const Handover& handover) const {
  std::vector<std::string> tables;
  for (const std::string& table : summary_.get_version_vectors() | std::views::keys) {
    if (handover.covers_table(table) && get_writers(table).contains(own_name_)) {
      tables.push_back(table);
    }
  }
  return tables;
}

SourceFilters TableWriters::make_stored_filters() const {
  return make_rule_filters(summary_.get_follow_rules().current, summary_.get_handover_set(),
                           *pool_state_, own_name_);
}

}  // namespace blobpool
