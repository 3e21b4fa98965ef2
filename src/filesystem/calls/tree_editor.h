#pragma once

#include "filesystem/calls/call_types.h"
#include "filesystem/commit/tree_committer.h"
#include "filesystem/snapshot_directory.h"

namespace blobpool::filesystem {

/// An entry, present or not, that a call changes. `node` is what it has or will have.
struct ChangedEntry {
  NodePointer directory;
  std::string name;
  NodePointer node;
};

/// The steps that all changing calls share: check access, record the change, and commit it.
class TreeEditor {
 public:
  TreeEditor(UploadContext& uploads, TreeState& state, CommitLog& log, TreeCommitter& committer)
      : uploads_(uploads), state_(state), log_(log), committer_(committer) {}

  Policy& get_policy(const Node& node) { return *state_.policies.find_policy(node); }
  Task<FileResult<NodePointer>> load_directory(Inode inode);

  /// On success the entries stay writable until the caller suspends.
  Task<FileStatus> check_writable(std::vector<ChangedEntry> entries);
  Task<FileStatus> check_node_writable(NodePointer node);
  /// Fails with EAGAIN in an outage.
  Task<FileStatus> check_store_available();
  [[nodiscard]] std::uint64_t get_refused_call_count() const { return refused_call_count_; }

  /// Records that the content of the ref root of `node` has changed.
  Durability invalidate_version(Node& node);
  Durability record_entry_change(Node& directory);
  void convert_to_part(Node& directory);
  Task<FileStatus> finish_call(Durability durability);

 private:
  Task<bool> is_in_outage();

  UploadContext& uploads_;
  Runtime& runtime_ = uploads_.runtime;
  TreeState& state_;
  Tree& tree_ = state_.tree;
  CommitLog& log_;
  TreeCommitter& committer_;
  SnapshotDirectory snapshots_{uploads_, tree_};
  std::uint64_t refused_call_count_ = 0;
};

NodeStatus describe_node(Node& node);

/// Fails with ENAMETOOLONG, EILSEQ or EPERM if `directory` cannot have an entry `name`, with paths
/// of up to `suffix_size` bytes under it.
FileStatus check_entry_name(const PolicySet& policies, const Node& directory, std::string_view name,
                            std::size_t suffix_size);

}  // namespace blobpool::filesystem
