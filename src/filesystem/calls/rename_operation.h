#pragma once

#include "filesystem/calls/file_writer.h"

namespace blobpool::filesystem {

/// Whether a rename of `node` publishes the unflushed writes in its subtree.
bool is_flushed_by_rename(PolicySet& policies, Node& node);

/// One rename call.
class RenameOperation {
 public:
  RenameOperation(UploadContext& uploads, TreeState& state, TreeEditor& editor, FileWriter& files,
                  ThreadId thread)
      : uploads_(uploads), state_(state), editor_(editor), files_(files), thread_(thread) {}

  Task<FileStatus> rename_entry(EntryName source, EntryName target, RenameMode mode, CallId call);

 private:
  /// `move` is where its node goes. Adds the entries that this changes to `entries`.
  Task<FileStatus> prepare_move(ChangedEntry move, std::vector<ChangedEntry>& entries);
  /// Fails unless one commit can have all of `moves`, with complete files.
  FileStatus check_moves(const std::vector<ChangedEntry>& moves);
  /// Fails unless the part that the node enters or becomes can have its subtree.
  FileStatus check_target_part(const ChangedEntry& move);
  bool publishes_target_staging(const ChangedEntry& move);
  /// Fails with EIO, and discards `staging`, if the state disk has lost some of its bytes.
  /// Its commit could otherwise end the mount.
  Task<FileStatus> verify_staging(NodePointer staging);
  /// Whether a ref of the moved subtree would get the name of one that the tree does not show.
  bool overwrites_hidden_ref(const ChangedEntry& move);
  DirectoryRole get_role_at(const ChangedEntry& entry);
  /// Whether the ref roots in the node's subtree become one, or part of another.
  bool is_merged_by_move(const ChangedEntry& move);
  Durability finish_move(Node& node, const EntryName& source, const Node* replaced);

  UploadContext& uploads_;
  TreeState& state_;
  Tree& tree_ = state_.tree;
  TreeEditor& editor_;
  FileWriter& files_;
  ThreadId thread_;
};

}  // namespace blobpool::filesystem
