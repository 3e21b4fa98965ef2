#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "filesystem/tree/bound_ref.h"
#include "filesystem/tree/policy_state.h"

namespace blobpool::filesystem {

enum class DirectoryRole : std::uint8_t {
  /// Its entries are separate refs, unless it is inside a directory of another role.
  plain,
  /// One ref, with its subtree.
  part,
  /// A part under construction, which is not committed.
  staging,
  /// A part that is being removed. Its ref is dropped.
  discarded,
};

struct Node;
struct PartImage;
using NodePointer = std::shared_ptr<Node>;
/// From the root, which is not included. Valid until the tree changes.
using Path = std::vector<std::string_view>;

/// Those that differ from their records in the journal.
struct ChangedNodes {
  std::vector<NodePointer> nodes;
  std::function<void()> notify_change = [] {};
};

/// A file as it was at its last close or fsync.
struct FlushedFile {
  std::shared_ptr<FileContent> content;
  FileTime modified_at;
};

struct InodeRange {
  Inode first = 0;
  std::uint64_t count = 0;
};

/// The fields of a node that the journal has. Call Node::mark_changed() with each change of one.
struct NodeState {
  Metadata metadata;
  std::string name;
  /// Of a file, and the target of a symlink.
  std::shared_ptr<FileContent> content;
  /// What commits have while the file is being rewritten. Otherwise its content is null, as it
  /// always is for an engine, which decides itself when its files are committed.
  FlushedFile flushed;
  std::uint32_t open_count = 0;
  bool is_listed = true;
  /// Its mode or time was set by a call, so it must be stored.
  bool has_explicit_metadata = false;
  /// Written since it was last marked dirty.
  bool has_unflushed_writes = false;
  /// Those writes have replaced or removed bytes of `flushed`, and not only appended to them.
  bool is_being_rewritten = false;
  /// Its bytes were written, or found readable, by this process.
  bool is_verified = false;
  /// It was opened in an engine's directory.
  bool is_engine_file = false;
  /// Its engine ignores a read error, so a read of damaged bytes waits for its release.
  bool retries_failed_reads = false;
  /// A process has changed to this directory, and may use its inode without a lookup.
  bool was_working_directory = false;
  /// Another interface or member has replaced or dropped it. Never set for an engine's node.
  bool is_superseded = false;
  /// The errno of the first failed write, with which a rename and an fsync fail. It is set on the
  /// file, but on the ref root for an engine, which may ignore it.
  int write_error = 0;

  // The rest applies only to ref roots.
  DirectoryRole role = DirectoryRole::plain;
  /// False while a committed part's files are only in its manifest. It may keep subdirectories.
  bool is_loaded = true;
  /// A plain directory of an evicted table, which lacks most of its entries.
  bool is_table_evicted = false;
  /// Another member writes its ref.
  bool is_followed = false;
  /// Its ref has come from the pool, and its policy has yet to recover it.
  bool needs_recovery = false;
  /// A staging directory that is committed under its staging name.
  bool is_committed_early = false;
  /// While that group is open, its changes stay out of transactions.
  CommitGroupId commit_group = kNoCommitGroup;
  /// The group that it has left since the last transaction, or that has let it into the next one.
  CommitGroupId released_group = kNoCommitGroup;
  /// When a staging directory counts as abandoned, if its policy keeps those.
  TimePoint abandoned_at = TimePoint::min();
  PolicyState policy_state;
  /// Of a part that has had an image: the inodes of its files, in the order of their names.
  InodeRange entry_inodes;
  /// Its current content, or null if that has changed since the last version.
  std::shared_ptr<PartVersion> version;
};

/// A file, directory or symlink.
///
/// A *ref root* is a node that can be a ref: one that has only plain directories above it.
struct Node : NodeState, std::enable_shared_from_this<Node> {
  [[nodiscard]] bool is_directory() const { return metadata.is_directory(); }
  [[nodiscard]] bool is_plain_directory() const {
    return is_directory() && role == DirectoryRole::plain;
  }
  [[nodiscard]] bool is_linked() const { return parent != nullptr || inode == kRootInode; }
  /// What the node adds to the `file_count` of its ancestors.
  [[nodiscard]] std::uint32_t count_files() const { return is_directory() ? file_count : 1; }
  template <typename State>
  [[nodiscard]] bool has_state() const {
    return std::holds_alternative<State>(policy_state);
  }
  /// Returns nullptr if there is no such entry, or if the node is a part that is not loaded.
  [[nodiscard]] Node* find_child(std::string_view child_name) const;
  /// The ref root that this node is, or is inside.
  Node& get_ref_root();
  [[nodiscard]] Path get_path() const;
  /// The first `write_error` in the subtree, or zero.
  int find_write_error();
  /// The content that a commit would have now.
  [[nodiscard]] const std::shared_ptr<FileContent>& get_flushed_content() const {
    return flushed.content ? flushed.content : content;
  }
  /// Copies the content first if a PartVersion shares it.
  FileContent& get_mutable_content();
  /// The functions of Tree and RefIndex call it for the nodes that they change or mark dirty.
  void mark_changed();
  /// mark_changed() calls it.
  void invalidate_image();

  /// Calls `visit` for this node, and then for the subtree of each node for which it returns true.
  void visit_subtree(const auto& visit) {
    if (!visit(*this)) return;
    for (const auto& [child_name, child] : children) child->visit_subtree(visit);
  }

  Inode inode = 0;
  Node* parent = nullptr;
  /// Of a file whose part another interface has replaced: the inode of that part.
  Inode former_part = 0;
  /// A key is a view of the child's name.
  absl::btree_map<std::string_view, NodePointer> children;
  std::uint32_t subdirectory_count = 0;
  /// The files and symlinks in the subtree, without this node.
  std::uint32_t file_count = 0;
  /// At least this many of `open_count` are read-only. It omits those of previous processes.
  std::uint16_t min_reader_count = 0;
  bool has_changed_content = false;
  /// Of a ref root: its last failed read ended while it waited for the store.
  bool has_transient_read_error = false;
  /// Of an entry of the root: when a call has last used its subtree.
  TimePoint table_used_at = TimePoint::min();
  /// Null while the node is in that list.
  ChangedNodes* changed_nodes = nullptr;
  /// Streams the changes for the next version.
  std::shared_ptr<PartUpload> upload;
  std::unique_ptr<BoundRef> ref;
  std::weak_ptr<PartImage> image;
};

}  // namespace blobpool::filesystem
