#include "clickhouse/disk/statements/partition_statements.h"

#include <ranges>

#include "clickhouse/disk/statements/insert_order.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {

void PartitionStatements::add_staged_part(Node& part, ThreadId thread,
                                          filesystem::UndoRecord undo) {
  // The calls of another PID namespace have no thread, so each of their parts is committed alone.
  if (thread == 0) return;
  const auto previous = statements_.find(thread);
  if (previous == statements_.end()) {
    statements_.erase_if([&](const auto& entry) { return !groups_.is_open(entry.second.group); });
  } else if (previous->second.is_publishing) {
    final_parts_.erase(previous->second.last_staged_part);
    complete_statement(previous);
  }
  final_parts_.erase(part.inode);
  Statement& statement = statements_[thread];
  if (statement.group == kNoCommitGroup) statement.group = groups_.allocate_id();
  const Inode previous_inode = std::exchange(statement.last_staged_part, part.inode);
  const NodePointer previous_part = tree_.find_node(previous_inode).value_or(nullptr);
  if (const auto move = moves_.extract(previous_inode)) moves_[part.inode] = move.mapped();
  if (previous_part && previous_part->is_linked() && previous_part->parent != part.parent &&
      StagingName::parse(previous_part->name).origin == PartOrigin::move) {
    moves_[part.inode] = {part.parent->inode, previous_part->parent->inode};
  }
  groups_.add_member(statement.group, part, std::move(undo));
}

bool PartitionStatements::observe_publication(Node& part, PartOrigin origin, ThreadId thread) {
  const auto statement = statements_.find(thread);
  if (statement == statements_.end() || statement->second.group != part.commit_group ||
      statement->second.last_staged_part == part.inode) {
    release_part(part);
    commit_part(part);
    return false;
  }
  part.policy_state = filesystem::UncommittedState();
  if (std::exchange(statement->second.is_publishing, true) ||
      (origin != PartOrigin::attachment && origin != PartOrigin::move)) {
    return false;
  }
  add_pending_refs(statement->second, part);
  return true;
}

void PartitionStatements::add_pending_refs(Statement& statement, Node& first_part) {
  std::multimap<PartName, NodePointer> later_parts;
  for (const NodePointer& member : groups_.list_members(statement.group)) {
    const StagingName staging = StagingName::parse(member->name);
    // An older directory is what a failed statement has left, unless it has come from `detached`.
    if (staging.origin == PartOrigin::attachment ||
        (staging.origin != PartOrigin::unknown && member->inode > first_part.inode)) {
      later_parts.emplace(PartName::parse(staging.part_name).value(), member);
    }
  }
  // Recovery numbers the parts in the order of these times.
  first_part.metadata.modified_at = tree_.get_time();
  filesystem::FileTime time = first_part.metadata.modified_at;
  groups_.commit_member(first_part);
  for (const NodePointer& part : later_parts | std::views::values) {
    time += 1ns;
    part->metadata.modified_at = time;
    groups_.commit_member(*part);
  }
  statement.has_pending_refs = true;
  // The rename of a removed part has no observe_reply().
  first_parts_.erase_if([this](const auto& entry) { return !tree_.find_node(entry.first); });
  first_parts_.try_emplace(first_part.inode);
  final_parts_.try_emplace(statement.last_staged_part);
}

bool PartitionStatements::is_pending(const Node& part) const {
  const auto has_part = [&](const Statement& statement) {
    return statement.has_pending_refs && statement.group == part.commit_group;
  };
  return part.commit_group != kNoCommitGroup &&
         std::ranges::any_of(std::views::values(statements_), has_part);
}

void PartitionStatements::rename_followed_part(Node& part, Node& directory, std::string_view name,
                                               ThreadId thread) {
  const PartOrigin origin = StagingName::parse(part.name).origin;
  const auto completed_parts =
      has_pending_refs(part) ? groups_.list_members(part.commit_group) : std::vector<NodePointer>();
  Tree::link_node(directory, name, Tree::unlink_node(part));
  part.role = DirectoryRole::part;
  observe_publication(part, origin, thread);
  observe_reply(part);
  // No commit will make these readable.
  for (const NodePointer& member : completed_parts) {
    if (member->is_followed) member->policy_state = {};
  }
}

void PartitionStatements::complete_pending_statements(const Node* directory) {
  for (const auto& [thread, statement] : auto(statements_.get_map())) {
    if (!statement.has_pending_refs) continue;
    std::vector<NodePointer> parts = groups_.list_members(statement.group);
    const auto is_first = [this](const NodePointer& part) {
      return first_parts_.contains(part->inode);
    };
    if (directory != nullptr && (!std::ranges::contains(parts, directory, &Node::parent) ||
                                 std::ranges::any_of(parts, is_first))) {
      continue;
    }
    std::erase_if(parts, [](const NodePointer& part) {
      return part->is_followed || !part->ref ||
             StagingName::parse(part->name).origin == PartOrigin::unknown;
    });
    for (const NodePointer& part : parts) {
      const std::string name = find_pending_name(*part).value();
      Node& table =
          part->parent->name == kDetachedDirectory ? *part->parent->parent : *part->parent;
      tree_.mark_dirty(*part->parent);
      Tree::link_node(table, name, Tree::unlink_node(*part));
      part->role = DirectoryRole::part;
    }
    publish_committed_parts(runtime_, tree_, std::move(parts));
    final_parts_.erase(statement.last_staged_part);
    complete_statement(statements_.find(thread));
  }
}

std::optional<std::string> PartitionStatements::find_pending_name(const Node& part) const {
  if (!is_pending(part)) return std::nullopt;
  const StagingName staging = StagingName::parse(part.name);
  if (staging.origin == PartOrigin::covering)
    return "tmp_merge_" + add_pending_marker(staging.part_name);
  // The inode makes the name unique. Level 0 claims no merge of the part's rows.
  return PartName::parse(staging.origin == PartOrigin::unknown ? part.name : staging.part_name)
      .transform([&](const PartName& name) {
        const std::string part_name = fmt::format("{0}_{1}_{1}_0_0", name.partition, part.inode);
        return "tmp_insert_" + add_pending_marker(part_name);
      });
}

void PartitionStatements::release_part(Node& part) {
  // Without the pending ref of one part, recovery would apply the rest of the statement.
  const auto statement = std::ranges::find_if(statements_, [&](const auto& entry) {
    return entry.second.last_staged_part == part.inode ||
           (entry.second.has_pending_refs && entry.second.group == part.commit_group);
  });
  if (statement != statements_.end() && statement->second.last_staged_part != part.inode)
    final_parts_.erase(statement->second.last_staged_part);
  if (statement != statements_.end()) complete_statement(statement);
  groups_.release_member(part);
}

void PartitionStatements::commit_part(Node& part) {
  groups_.release_member(part);
  const std::optional<PartName> name = PartName::parse(part.name);
  if (name && part.parent->name != kDetachedDirectory)
    mark_covered_parts_obsolete(tree_, *part.parent, *name);
}

void PartitionStatements::complete_statement(Statements::const_iterator statement) {
  for (const NodePointer& part : groups_.list_members(statement->second.group)) commit_part(*part);
  groups_.end_group(statement->second.group, GroupOutcome::complete);
  statements_.erase(statement);
}

void PartitionStatements::release_covered_parts(const Node& directory, const PartName& name) {
  for (const Statement& statement : std::views::values(statements_)) {
    if (!statement.is_publishing) continue;
    std::vector<NodePointer> parts = groups_.list_members(statement.group);
    std::erase_if(parts, [&](const NodePointer& part) {
      return part->parent != &directory || !PartName::parse(part->name);
    });
    const auto is_covered = [&](const NodePointer& part) {
      return name.covers(PartName::parse(part->name).value());
    };
    if (std::ranges::none_of(parts, is_covered)) continue;
    for (const NodePointer& part : parts) groups_.release_member(*part);
  }
}

FileStatus PartitionStatements::check_publication(const Node& part) const {
  for (const Statement& statement : std::views::values(statements_)) {
    if (statement.group != part.commit_group || statement.is_publishing) continue;
    for (const NodePointer& member : groups_.list_members(statement.group)) {
      if (member->inode > part.inode && member->write_error != 0)
        return make_errno(member->write_error);
    }
  }
  return {};
}

std::vector<NodePointer> PartitionStatements::list_move_partners(const Node& directory) const {
  std::vector<NodePointer> partners;
  for (const auto& [source, target] : std::views::values(moves_)) {
    if (source != directory.inode && target != directory.inode) continue;
    if (const auto partner = tree_.find_node(source == directory.inode ? target : source))
      partners.push_back(*partner);
  }
  return partners;
}

void PartitionStatements::reset_table(const Node& directory) {
  // An aborted statement has no last rename.
  for (const Statement& statement : std::views::values(statements_)) {
    if (!groups_.is_open(statement.group)) final_parts_.erase(statement.last_staged_part);
  }
  moves_.erase_if([&](const auto& move) {
    return move.second.first == directory.inode || move.second.second == directory.inode;
  });
}

bool PartitionStatements::has_open_statement(ThreadId thread) const {
  const auto statement = statements_.find(thread);
  return statement != statements_.end() && groups_.is_open(statement->second.group);
}

}  // namespace blobpool::clickhouse
