#include "clickhouse/disk/statements/partition_statements.h"

#include <ranges>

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
    complete_statement(previous);
  }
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

void PartitionStatements::observe_publication(Node& part, PartOrigin origin, ThreadId thread) {
  const auto statement = statements_.find(thread);
  if (statement == statements_.end() || statement->second.group != part.commit_group ||
      statement->second.last_staged_part == part.inode) {
    release_part(part);
    commit_part(part);
  } else {
    statement->second.is_publishing = true;
    part.policy_state = filesystem::UncommittedState();
    if (origin == PartOrigin::attachment || origin == PartOrigin::move)
      final_parts_.try_emplace(statement->second.last_staged_part);
  }
}

void PartitionStatements::release_part(Node& part) {
  const auto statement = std::ranges::find(
      statements_, part.inode, [](const auto& entry) { return entry.second.last_staged_part; });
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
  moves_.erase_if([&](const auto& move) {
    return move.second.first == directory.inode || move.second.second == directory.inode;
  });
}

bool PartitionStatements::has_open_statement(ThreadId thread) const {
  const auto statement = statements_.find(thread);
  return statement != statements_.end() && groups_.is_open(statement->second.group);
}

}  // namespace blobpool::clickhouse
