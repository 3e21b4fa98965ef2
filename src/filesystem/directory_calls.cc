// The calls of FileSystem that read, add and remove directory entries.

#include <climits>

#include "blobpool/names.h"
#include "filesystem/file_system.h"
#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {

FileStatus check_entry_name(const PolicySet& policies, const Node& directory, std::string_view name,
                            std::size_t suffix_size) {
  // One more byte is for the "/" of a marker.
  std::size_t path_size = name.size() + suffix_size + 1;
  for (const std::string_view component : directory.get_path()) path_size += component.size() + 1;
  if (name.size() > NAME_MAX || path_size > kMaxNameSize) return make_errno(ENAMETOOLONG);
  if (!check_name("file", name)) return make_errno(EILSEQ);
  if (name == kMetadataFileName ||
      (directory.inode == kRootInode &&
       (policies.is_reserved_name(name) || name.starts_with(kPrivateTablePrefix)))) {
    return make_errno(EPERM);
  }
  return {};
}

Task<FileResult<NodePointer>> FileSystem::load_directory(Inode inode) {
  CO_ASSIGN_OR_RETURN(const NodePointer directory, tree_.find_node(inode));
  if (!directory->is_directory()) co_return make_errno(ENOTDIR);
  if (!directory->is_linked()) co_return make_errno(ESTALE);
  if (snapshots_.is_responsible_for(*directory))
    CO_RETURN_IF_ERROR(co_await snapshots_.load_entries(directory));
  CO_RETURN_IF_ERROR(co_await state_.loader.load_part(directory));
  co_return directory;
}

Task<FileResult<NodeStatus>> FileSystem::find_entry(EntryName entry) {
  CO_ASSIGN_OR_RETURN(const NodePointer directory, co_await load_directory(entry.directory));
  Node* node = directory->find_child(entry.name);
  if (node == nullptr) co_return make_errno(ENOENT);
  co_return describe_node(*node);
}

bool FileSystem::has_entry(const EntryName& entry, Inode inode) const {
  const NodePointer node = tree_.find_node(inode).value_or(nullptr);
  return node && node->parent != nullptr && node->parent->inode == entry.directory &&
         node->name == entry.name;
}

Task<FileResult<std::vector<DirectoryEntry>>> FileSystem::list_directory(Inode inode) {
  CO_ASSIGN_OR_RETURN(const NodePointer directory, co_await load_directory(inode));
  std::vector<DirectoryEntry> entries{
      {".", describe_node(*directory)},
      {"..", describe_node(directory->parent != nullptr ? *directory->parent : *directory)}};
  for (const auto& [name, child] : directory->children) {
    if (child->is_listed) entries.emplace_back(child->name, describe_node(*child));
  }
  co_return entries;
}

Task<FileResult<NodeStatus>> FileSystem::create_entry(EntryName entry, NodeType type,
                                                      std::uint16_t mode, ThreadId thread,
                                                      std::string target) {
  co_return co_await add_entry(
      std::move(entry), {type, mode, tree_.get_time()}, thread, [&](Node& node) {
        Policy& policy = get_policy(node);
        const std::uint16_t default_mode =
            node.is_directory() ? kDefaultDirectoryMode : kDefaultFileMode;
        node.has_explicit_metadata = mode != default_mode && policy.stores_entry_metadata();
        if (type == NodeType::symlink) *node.content = FileContent(std::move(target));
        if (type == NodeType::file) {
          node.open_count = 1;
          node.has_unflushed_writes = true;
          open_nodes_.emplace(node.inode, node.shared_from_this());
        }
        if (&node.get_unit() != &node) return Durability::deferred;
        if (node.is_directory()) {
          node.role = policy.get_directory_role(node.get_path());
          // Only a rename discards a directory.
          if (node.role == DirectoryRole::discarded) node.role = DirectoryRole::plain;
          node.is_new = node.role == DirectoryRole::plain;
          invalidate_version(node);
        }
        return policy.observe_creation(node, thread);
      });
}

Task<FileResult<NodeStatus>> FileSystem::link_entry(Inode source, EntryName entry) {
  CO_ASSIGN_OR_RETURN(const NodePointer original, tree_.find_node(source));
  if (original->is_directory()) co_return make_errno(EPERM);
  co_return co_await add_entry(std::move(entry), original->metadata, /*thread=*/0, [&](Node& node) {
    *node.content = *original->content;
    node.has_explicit_metadata =
        original->has_explicit_metadata && get_policy(node).stores_entry_metadata();
    // Two files must not append to one scratch file.
    node.content->streamed = {};
    convert_to_part(*node.parent);
    return Durability::deferred;
  });
}

Task<FileResult<NodeStatus>> FileSystem::add_entry(EntryName entry, Metadata metadata,
                                                   ThreadId thread,
                                                   std::function<Durability(Node&)> initialize) {
  CO_ASSIGN_OR_RETURN(const NodePointer directory, co_await load_directory(entry.directory));
  const Policy* policy = state_.policies.find_policy(*directory);
  if (policy != nullptr && policy->is_refused_in_outage(entry.name) && co_await is_in_outage()) {
    ++refused_call_count_;
    co_return make_errno(EAGAIN);
  }
  CO_RETURN_IF_ERROR(co_await check_writable({{directory, entry.name}}));
  if (directory->find_child(entry.name) != nullptr) co_return make_errno(EEXIST);
  CO_RETURN_IF_ERROR(check_entry_name(state_.policies, *directory, entry.name, 0));
  CO_RETURN_IF_ERROR(get_policy(*directory).check_new_entry(*directory, entry.name, thread));

  Node& node = tree_.add_node(*directory, entry.name, metadata);
  Durability durability = record_entry_change(*directory);
  durability = std::max(durability, initialize(node));
  const bool is_open = node.open_count > 0;
  if (!is_open || durability == Durability::immediate) tree_.mark_dirty(node);
  const NodeStatus status = describe_node(node);
  const FileStatus committed = co_await finish_call(durability);
  if (!committed && is_open) close_node(status.inode, OpenMode::write);
  co_return committed.transform([&] { return status; });
}

Task<FileStatus> FileSystem::remove_entry(EntryName entry, bool is_directory, ThreadId thread) {
  CO_ASSIGN_OR_RETURN(const NodePointer directory, co_await load_directory(entry.directory));
  if (directory->find_child(entry.name) == nullptr) co_return make_errno(ENOENT);
  const NodePointer node = directory->find_child(entry.name)->shared_from_this();
  if (node->is_directory() != is_directory) co_return make_errno(is_directory ? ENOTDIR : EISDIR);
  if (directory->inode == kRootInode && state_.policies.is_reserved_name(entry.name)) {
    co_return make_errno(EPERM);
  }
  CO_RETURN_IF_ERROR(co_await state_.loader.load_part(node));
  CO_RETURN_IF_ERROR(co_await check_writable({{directory, entry.name, node}}));
  if (node->parent != directory.get() || !node->is_loaded) co_return make_errno(ESTALE);
  if (!node->children.empty()) co_return make_errno(ENOTEMPTY);
  CO_RETURN_IF_ERROR(get_policy(*node).check_removal(*node, thread));

  const Durability durability = &node->get_unit() == node.get()
                                    ? get_policy(*node).observe_removal(*node)
                                    : Durability::deferred;
  tree_.remove_node(*node);
  co_return co_await finish_call(std::max(durability, record_entry_change(*directory)));
}

Durability FileSystem::record_entry_change(Node& directory) {
  directory.metadata.modified_at = tree_.get_time();
  tree_.mark_dirty(directory);
  return invalidate_version(directory);
}

void FileSystem::convert_to_part(Node& directory) {
  if (!directory.is_new || !directory.get_unit().is_plain_directory() ||
      directory.children.empty() || !get_policy(directory).can_become_part(directory)) {
    return;
  }
  directory.visit_subtree([&](const Node& inner) {
    if (inner.role != DirectoryRole::plain || inner.is_followed) directory.is_new = false;
    return directory.is_new;
  });
  if (directory.is_new && contains_foreign_attributes(directory)) directory.is_new = false;
  if (directory.is_new) tree_.merge_subtree(directory, DirectoryRole::part);
}

}  // namespace blobpool::filesystem
