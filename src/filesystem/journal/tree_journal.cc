#include "filesystem/journal/tree_journal.h"

namespace blobpool::filesystem {
namespace {

constexpr std::string_view kSectionName = "nodes";

struct NodeRecord {
  NodeState state;
  /// Zero if the node is not linked.
  Inode parent = 0;
  bool is_dirty = false;
  std::optional<BoundRef::State> ref;
};

}  // namespace

TreeJournal::TreeJournal(UploadContext& context, Tree& tree, RefIndex& refs,
                         std::map<Inode, NodePointer>& open_nodes)
    : JournalSection(context.journal, kSectionName),
      journal_(context.journal),
      tree_(tree),
      last_inode_(journal_, "last_inode", kRootInode) {
  journal_.uploads = &context;
  tree.last_inode_ = *last_inode_;
  auto records = journal_.list_saved_records<Inode, NodeRecord>(kSectionName);
  tree.nodes_.reserve(records.size());
  std::vector<std::pair<NodePointer, Inode>> links;
  for (auto&& [inode, record] : records) {
    const NodePointer node = inode == kRootInode ? tree.root_ : std::make_shared<Node>();
    static_cast<NodeState&>(*node) = std::move(record.state);
    node->inode = inode;
    if (record.parent != 0 || node->open_count > 0) tree.nodes_.emplace(inode, node.get());
    if (node->entry_inodes.count > 0)
      tree.reserving_parts_.emplace(node->entry_inodes.first, node.get());
    if (record.is_dirty) tree.add_dirty_node(*node);
    if (record.ref) refs.bind_ref(*node, BoundRef(*std::move(record.ref)));
    links.emplace_back(node, record.parent);
  }
  for (const auto& [node, parent] : links) {
    if (parent != 0) Tree::link_node(*tree.nodes_.at(parent), auto(node->name), node);
  }
  for (const auto& [node, parent] : links) {
    node->changed_nodes = &tree.changed_nodes_;
    if (node->open_count > 0) open_nodes.emplace(node->inode, node);
  }
  tree.root_->changed_nodes = &tree.changed_nodes_;
  tree.changed_nodes_.notify_change = [this] { request_flush(); };
  tree.root_->mark_changed();
}

void TreeJournal::write_changes() {
  if (*last_inode_ != tree_.last_inode_) last_inode_.get_mutable() = tree_.last_inode_;
  std::vector<NodePointer>& nodes = tree_.changed_nodes_.nodes;
  for (const NodePointer& node : nodes) {
    node->changed_nodes = &tree_.changed_nodes_;
    const bool is_dirty = tree_.dirty_nodes_.contains(node->inode);
    if (!node->is_linked() && node->open_count == 0 && !is_dirty) {
      erase_record(node->inode);
      continue;
    }
    if (std::exchange(node->has_changed_content, false)) journal_.mark_changed(node->content.get());
    write_record(node->inode,
                 NodeRecord{*node, node->parent != nullptr ? node->parent->inode : 0, is_dirty,
                            node->ref ? std::optional(node->ref->get_state()) : std::nullopt});
  }
  nodes.clear();
}

void TreeJournal::mark_all_changed() {
  for (const auto& [inode, node] : tree_.nodes_) node->mark_changed();
  for (const auto& [inode, node] : tree_.dirty_nodes_) node->mark_changed();
}

}  // namespace blobpool::filesystem
