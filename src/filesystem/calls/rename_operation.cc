#include "filesystem/calls/rename_operation.h"

#include <absl/strings/str_join.h>

#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

NodePointer find_entry_node(const Node& directory, std::string_view name) {
  Node* node = directory.find_child(name);
  return node == nullptr ? nullptr : node->shared_from_this();
}

/// The size of the longest path under `node`.
std::size_t get_suffix_size(const Node& node) {
  std::size_t size = 0;
  for (const auto& [name, child] : node.children) {
    size = std::max(size, 1 + name.size() + get_suffix_size(*child));
  }
  return size;
}

FileStatus check_move(const PolicySet& policies, Node& node, const Node& directory,
                      std::string_view name) {
  for (const Node* ancestor = &directory; ancestor != nullptr; ancestor = ancestor->parent) {
    if (ancestor == &node) return make_errno(EINVAL);
  }
  if (node.parent->inode == kRootInode && policies.is_reserved_name(node.name)) {
    return make_errno(EPERM);
  }
  bool is_followed = false;
  node.visit_subtree([&](const Node& inner) {
    is_followed = is_followed || inner.is_followed;
    return inner.is_plain_directory();
  });
  if (is_followed) return make_errno(EROFS);
  return check_entry_name(policies, directory, name, get_suffix_size(node));
}

FileStatus check_replacement(const Node& node, const Node* replaced, RenameMode mode) {
  if (mode == RenameMode::exchange) return replaced == nullptr ? make_errno(ENOENT) : FileStatus();
  if (replaced == nullptr) return {};
  if (mode == RenameMode::no_replace) return make_errno(EEXIST);
  if (node.is_directory() != replaced->is_directory()) {
    return make_errno(node.is_directory() ? ENOTDIR : EISDIR);
  }
  const bool is_empty = replaced->is_loaded && replaced->children.empty();
  return is_empty || replaced == &node ? FileStatus() : make_errno(ENOTEMPTY);
}

/// Whether `node` has a staging or discarded directory under it.
bool contains_uncommitted_directory(Node& node) {
  bool is_found = false;
  node.visit_subtree([&](const Node& inner) {
    is_found = is_found || (&inner != &node && (inner.role == DirectoryRole::staging ||
                                                inner.role == DirectoryRole::discarded));
    return !is_found && inner.is_plain_directory();
  });
  return is_found;
}

}  // namespace

bool is_flushed_by_rename(PolicySet& policies, Node& node) {
  const Policy* policy = policies.find_policy(node);
  if (policy == nullptr || policies.is_engine_node(node)) return false;
  const Node& ref_root = node.get_ref_root();
  // An fsync, a timeout or a stop may have made the staging directory a part.
  return node.content || ref_root.role == DirectoryRole::staging ||
         (ref_root.role == DirectoryRole::part &&
          policy->get_directory_role(ref_root.get_path()) == DirectoryRole::staging);
}

Task<FileStatus> RenameOperation::rename_entry(EntryName source, EntryName target, RenameMode mode,
                                               CallId call) {
  const auto lock = tree_.record_directory_lock(target.directory);
  if (editor_.is_applied(call))
    co_return to_status(co_await editor_.finish_applied_call(call, thread_));
  const TimePoint start_time = editor_.get_time();
  CO_ASSIGN_OR_RETURN(const NodePointer old_parent,
                      co_await editor_.load_directory(source, thread_));
  CO_ASSIGN_OR_RETURN(const NodePointer new_parent,
                      co_await editor_.load_directory(target, thread_));
  if (Policy* policy = state_.policies.find_policy(*new_parent)) {
    const FileStatus status = policy->check_call(RenameEntriesCheck{source, target}, thread_);
    if (status == make_errno(kCallIsComplete))
      co_return to_status(co_await editor_.finish_change({call}, new_parent, thread_));
    CO_RETURN_IF_ERROR(status);
  }
  const NodePointer node = find_entry_node(*old_parent, source.name);
  const NodePointer replaced = find_entry_node(*new_parent, target.name);
  if (!node) co_return make_errno(ENOENT);
  CO_RETURN_IF_ERROR(check_replacement(*node, replaced.get(), mode));
  if (node == replaced) co_return FileStatus();

  std::vector<ChangedEntry> moves{{new_parent, target.name, node}};
  if (mode == RenameMode::exchange) moves.emplace_back(old_parent, source.name, replaced);
  std::vector<ChangedEntry> entries;
  if (replaced) entries.emplace_back(new_parent, target.name, replaced);
  for (const ChangedEntry& move : moves) {
    const FileStatus status = co_await prepare_move(move, entries);
    if (status == make_errno(kCallIsComplete))
      co_return to_status(co_await editor_.finish_change({call}, node, thread_));
    CO_RETURN_IF_ERROR(status);
  }
  for (const ChangedEntry& move : moves)
    CO_RETURN_IF_ERROR(co_await editor_.check_store(move, thread_));
  const bool was_followed = node->is_followed;
  const FileStatus access = co_await editor_.check_writable(std::move(entries));
  // The kernel repeats the call, which the policy then completes.
  if (!was_followed && node->is_followed && editor_.is_in_durable_statement(*node))
    co_return make_errno(ESTALE);
  CO_RETURN_IF_ERROR(access);
  CO_RETURN_IF_ERROR(editor_.check_caller(thread_, start_time));
  if (node != find_entry_node(*old_parent, source.name) ||
      replaced != find_entry_node(*new_parent, target.name)) {
    co_return make_errno(ESTALE);
  }
  CO_RETURN_IF_ERROR(check_replacement(*node, replaced.get(), mode));
  CO_RETURN_IF_ERROR(check_moves(moves));
  for (const ChangedEntry& move : moves) CO_RETURN_IF_ERROR(check_target_part(move));

  for (const ChangedEntry& move : moves) {
    if (is_flushed_by_rename(state_.policies, *move.node)) {
      move.node->visit_subtree([this](Node& inner) {
        files_.flush_writes(inner);
        return true;
      });
    }
    if (publishes_target_staging(move)) move.directory->get_ref_root().role = DirectoryRole::part;
  }
  std::optional<std::string> former_table;
  if (!replaced && !node->is_directory())
    former_table = editor_.get_policy(*node).find_table(*old_parent, node->name, node.get());
  if (replaced && mode != RenameMode::exchange) tree_.remove_node(*replaced);
  for (const ChangedEntry& move : moves) Tree::unlink_node(*move.node);
  for (const ChangedEntry& move : moves) Tree::link_node(*move.directory, move.name, move.node);
  Durability durability = finish_move(*node, source, replaced.get());
  if (mode == RenameMode::exchange) {
    durability = std::max(durability, finish_move(*replaced, target, node.get()));
  }
  for (const NodePointer& parent : {old_parent, new_parent}) {
    durability = std::max(durability, editor_.record_entry_change(*parent));
  }
  co_return to_status(co_await editor_.finish_change(
      {.id = call, .durability = durability, .is_rename = true, .table = std::move(former_table)},
      node, thread_));
}

FileStatus RenameOperation::check_moves(const std::vector<ChangedEntry>& moves) {
  std::size_t update_count = 0;
  for (const ChangedEntry& move : moves) {
    Node& node = *move.node;
    RETURN_IF_ERROR(check_move(state_.policies, node, *move.directory, move.name));
    RETURN_IF_ERROR(editor_.check_table_creation(*move.directory, move.name, node.is_directory()));
    RETURN_IF_ERROR(editor_.get_policy(node).check_call(RenameCheck{node}, thread_));
    const bool is_engine_node = state_.policies.is_engine_node(node);
    const bool is_discarded = get_role_at(move) == DirectoryRole::discarded;
    const int write_error = is_engine_node ? node.write_error : node.find_write_error();
    if (write_error != 0 && !is_discarded) {
      editor_.remove_failed_staging(node);
      return make_errno(write_error);
    }
    if (is_merged_by_move(move) && !PartLoader::list_unloaded_parts(node).empty())
      return make_errno(ESTALE);
    // A directory of the root is a table, so mv must copy the part's files.
    if (move.directory->inode == kRootInode && node.role != DirectoryRole::plain)
      return make_errno(EXDEV);
    if (is_engine_node || is_discarded) continue;
    if (overwrites_hidden_ref(move)) return make_errno(EEXIST);
    // Each ref is dropped and put, and both parents can have markers.
    update_count += 2;
    node.visit_subtree([&](const Node& inner) {
      update_count += 2;
      return inner.is_plain_directory();
    });
  }
  // mv then copies the files.
  if (update_count >= kMaxOperationsPerCommit) return make_errno(EXDEV);
  if (update_count + (2 * tree_.get_dirty_nodes().size()) >= kMaxOperationsPerCommit)
    editor_.get_commit_gate().seal_transaction();
  return {};
}

FileStatus RenameOperation::check_target_part(const ChangedEntry& move) {
  Node& node = *move.node;
  const Node& part = move.directory->get_ref_root();
  if (part.role == DirectoryRole::discarded) return {};
  if (part.is_plain_directory()) {
    if (node.role != DirectoryRole::discarded || get_role_at(move) == DirectoryRole::discarded)
      return {};
    // It becomes a part again.
    if (node.find_child(kMetadataFileName) != nullptr) return make_errno(EPERM);
    return node.file_count > kMaxWrittenFileCount ? make_errno(ENOSPC) : FileStatus();
  }
  const Node* replaced = move.directory->find_child(move.name);
  const std::size_t added_count = &node.get_ref_root() == &part ? 0 : node.count_files();
  const std::size_t removed_count = replaced != nullptr ? replaced->count_files() : 0;
  RETURN_IF_ERROR(TreeEditor::check_part_capacity(
      *move.directory, added_count - std::min(added_count, removed_count)));
  if (!node.is_directory() || state_.policies.is_engine_node(node)) return {};
  if (contains_uncommitted_directory(node)) return make_errno(EPERM);
  return editor_.check_subdirectory_name(*move.directory, move.name);
}

// What was committed must stay so, inside a staging directory too.
bool RenameOperation::publishes_target_staging(const ChangedEntry& move) {
  const Node& ref_root = move.directory->get_ref_root();
  return ref_root.role == DirectoryRole::staging &&
         move.node->get_ref_root().role != DirectoryRole::staging &&
         editor_.get_policy(ref_root).get_traits().keeps_abandoned_staging;
}

Task<FileStatus> RenameOperation::prepare_move(ChangedEntry move,
                                               std::vector<ChangedEntry>& entries) {
  const auto& [directory, name, node] = move;
  if (!node->is_linked()) co_return make_errno(ESTALE);
  Policy* policy = state_.policies.find_policy(*directory);
  if (policy == nullptr || state_.policies.find_policy(*node) == nullptr) {
    co_return make_errno(EROFS);
  }
  if (policy != state_.policies.find_policy(*node->parent)) co_return make_errno(EXDEV);
  entries.emplace_back(node->parent->shared_from_this(), node->name, node);
  entries.push_back(move);
  if (is_merged_by_move(move)) {
    CO_RETURN_IF_ERROR(co_await editor_.load_subtree(node, thread_));
  } else if (get_role_at(move) != DirectoryRole::discarded) {
    // The commit needs the manifest, and cannot report that it is damaged.
    CO_RETURN_IF_ERROR(co_await editor_.load_part(node, thread_));
  }
  if (get_role_at(move) != DirectoryRole::discarded || !node->is_directory())
    CO_RETURN_IF_ERROR(co_await editor_.verify_manifests(node, thread_));
  if (node->role == DirectoryRole::staging && !state_.policies.is_engine_node(*node) &&
      get_role_at(move) != DirectoryRole::staging &&
      get_role_at(move) != DirectoryRole::discarded) {
    CO_RETURN_IF_ERROR(co_await verify_staging(node));
  }
  co_return co_await policy->prepare_call(PendingRename{node, directory, name}, thread_);
}

Task<FileStatus> RenameOperation::verify_staging(NodePointer staging) {
  if (staging->ref || staging->find_write_error() != 0) co_return FileStatus();
  std::vector<Extent> extents;
  staging->visit_subtree([&](const Node& node) {
    if (!node.content) return true;
    const std::uint64_t size = node.content->get_size();
    for (std::uint64_t offset = 0; offset < size; offset += kPieceSize)
      extents.append_range(node.content->get_extents({offset, kPieceSize}));
    return true;
  });
  for (const Extent& extent : extents) {
    if (extent.get_source<SpoolFile>() == nullptr) continue;
    const Result<ByteChain> bytes = co_await uploads_.contents.read_extents({extent});
    if (bytes) continue;
    // The error is transient only if the member is stopping.
    if (!bytes.error().is_transient() && staging->role == DirectoryRole::staging) {
      uploads_.outages.record_damage(editor_.make_caller(staging, StallKind::failable, thread_),
                                     bytes.error());
      staging->role = DirectoryRole::discarded;
      staging->write_error = EIO;
      staging->mark_changed();
    }
    co_return make_errno(EIO);
  }
  co_return FileStatus();
}

bool RenameOperation::overwrites_hidden_ref(const ChangedEntry& move) {
  FeedApplier& feed = editor_.get_feed();
  if (const Node& ref_root = move.directory->get_ref_root(); !ref_root.is_plain_directory())
    return publishes_target_staging(move) && feed.hides_ref_of_same_name(ref_root);
  const std::size_t source_depth = move.node->get_path().size();
  bool is_found = false;
  move.node->visit_subtree([&](const Node& inner) {
    if (inner.is_plain_directory()) return true;
    Path path = move.directory->get_path();
    path.emplace_back(move.name);
    path.append_range(inner.get_path() | std::views::drop(source_depth));
    const RefName name = path.size() == 1 ? RefName(state_.private_table, move.name)
                                          : RefName(get_table_name(path.front()),
                                                    absl::StrJoin(std::span(path).subspan(1), "/"));
    is_found = is_found || feed.is_hidden(name);
    return false;
  });
  return is_found;
}

DirectoryRole RenameOperation::get_role_at(const ChangedEntry& entry) {
  Path path = entry.directory->get_path();
  path.emplace_back(entry.name);
  return editor_.get_policy(*entry.directory).get_directory_role(path);
}

bool RenameOperation::is_merged_by_move(const ChangedEntry& move) {
  return !move.directory->get_ref_root().is_plain_directory() ||
         (move.node->is_plain_directory() && (get_role_at(move) == DirectoryRole::part ||
                                              get_role_at(move) == DirectoryRole::discarded));
}

Durability RenameOperation::finish_move(Node& node, const EntryName& source, const Node* replaced) {
  const bool was_committed_early = std::exchange(node.is_committed_early, false);
  const ChangedEntry entry{node.parent->shared_from_this(), node.name, node.shared_from_this()};
  Policy& policy = editor_.get_policy(node);

  if (const Node& ref_root = node.parent->get_ref_root(); !ref_root.is_plain_directory()) {
    state_.groups.end_groups(node, GroupOutcome::complete);
    tree_.merge_subtree(node, DirectoryRole::plain);
    return ref_root.role == DirectoryRole::part ? Durability::immediate : Durability::deferred;
  }
  const DirectoryRole role = node.is_directory() ? get_role_at(entry) : DirectoryRole::plain;
  if (is_merged_by_move(entry)) {
    state_.groups.end_groups(node, GroupOutcome::complete);
    tree_.merge_subtree(node, role);
  } else if (node.role != DirectoryRole::plain && role != node.role) {
    // A part that gets a staging name keeps its ref.
    node.role = role == DirectoryRole::discarded ? role : DirectoryRole::part;
  }
  tree_.mark_subtree_dirty(node);
  const Durability durability = policy.observe_call(
      CompletedRename{node, source.directory, source.name, was_committed_early, thread_, replaced},
      thread_);
  if (durability == Durability::deferred && node.role == DirectoryRole::part && !node.version &&
      policy.locate_ref(node)) {
    get_current_version(uploads_, node)->prepare_commit();
  }
  return durability;
}

}  // namespace blobpool::filesystem
