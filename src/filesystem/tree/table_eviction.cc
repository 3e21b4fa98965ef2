#include "filesystem/tree/table_eviction.h"

#include <ranges>

#include "filesystem/policy/default_policy.h"

namespace blobpool::filesystem {
namespace {

// The kernel repeats a system call only once after ESTALE, so a table must outlast that attempt.
constexpr Duration kMinIdleTime = 1s;
// The source and the target of a copy stay loaded through a pause, however large they are.
constexpr std::size_t kRecentTableCount = 2;
constexpr Duration kMinRecentIdleTime = 60s;

/// Whether the pool has all of the subtree, and nothing uses it. Adds its refs to `ref_count`.
bool is_evictable(Node& directory, const std::string& table, std::size_t& ref_count) {
  bool is_unused = true;
  directory.visit_subtree([&](Node& node) {
    // A call, an open file, the dirty list and a recovery each hold another reference.
    is_unused = is_unused && node.weak_from_this().use_count() == 1 && node.write_error == 0 &&
                node.commit_group == kNoCommitGroup;
    if (!is_unused || &node == &directory || &node.get_ref_root() != &node) return is_unused;
    if (node.ref) ++ref_count;
    is_unused = node.ref ? node.ref->get_handle() && node.ref->get_table() == table &&
                               node.ref->get_version() == node.version
                         : node.is_plain_directory();
    return is_unused;
  });
  return is_unused;
}

void remove_entries(Tree& tree, RefIndex& refs, Node& directory) {
  for (const NodePointer& node :
       std::vector(std::from_range, directory.children | std::views::values)) {
    bool is_kept = false;
    if (node->is_plain_directory()) remove_entries(tree, refs, *node);
    node->visit_subtree([&](const Node& inner) {
      is_kept = is_kept || inner.was_working_directory ||
                (&inner != node.get() && node->is_plain_directory());
      return !is_kept;
    });
    if (is_kept) continue;
    refs.unbind_ref(*node);
    tree.remove_node(*node);
  }
}

}  // namespace

Node* find_table_directory(Node& node) {
  Node* top = &node;
  while (top->parent != nullptr && top->parent->inode != kRootInode) top = top->parent;
  return top->parent == nullptr ? nullptr : top;
}

std::set<std::string> evict_idle_tables(Tree& tree, RefIndex& refs, std::uint64_t max_ref_count,
                                        TimePoint now) {
  std::vector<Node*> directories;
  std::uint64_t total_count = 0;
  for (const auto& [name, node] : tree.get_root().children) {
    if (!node->is_plain_directory() || node->is_table_evicted) continue;
    const std::size_t ref_count = refs.count_refs(get_table_name(name));
    if (ref_count > 0) directories.push_back(node.get());
    total_count += ref_count;
  }
  std::set<std::string> tables;
  if (total_count <= max_ref_count) return tables;
  std::ranges::stable_sort(directories, std::greater(), &Node::table_used_at);
  for (; total_count > max_ref_count && !directories.empty(); directories.pop_back()) {
    Node& directory = *directories.back();
    const bool is_recent = directories.size() <= kRecentTableCount;
    if (now < directory.table_used_at + (is_recent ? kMinRecentIdleTime : kMinIdleTime)) continue;
    std::string table = get_table_name(directory.name);
    // A node that has left the subtree keeps its ref until the next transaction.
    std::size_t ref_count = 0;
    if (!is_evictable(directory, table, ref_count) || ref_count != refs.count_refs(table)) {
      directory.table_used_at = now;
      continue;
    }
    remove_entries(tree, refs, directory);
    set_table_evicted(directory, true);
    total_count -= ref_count;
    tables.insert(std::move(table));
  }
  return tables;
}

std::vector<NodePointer> set_table_evicted(Node& table_directory, bool is_evicted) {
  std::vector<NodePointer> directories;
  table_directory.visit_subtree([&](Node& node) {
    if (!node.is_plain_directory()) return false;
    node.is_table_evicted = is_evicted;
    node.mark_changed();
    directories.push_back(node.shared_from_this());
    return true;
  });
  return directories;
}

}  // namespace blobpool::filesystem
