#pragma once

#include "filesystem/calls/file_writer.h"

namespace blobpool::filesystem {

/// The calls that add and remove directory entries.
class DirectoryWriter {
 public:
  DirectoryWriter(TreeState& state, TreeEditor& editor, FileWriter& files)
      : state_(state), editor_(editor), files_(files) {}

  Task<FileResult<NodeStatus>> create_entry(EntryName entry, NodeType type, std::uint16_t mode,
                                            ThreadId thread, std::string target, CallId call);
  Task<FileResult<NodeStatus>> link_entry(Inode source, EntryName entry, ThreadId thread,
                                          CallId call);
  Task<FileStatus> remove_entry(EntryName entry, bool is_directory, ThreadId thread, CallId call);

 private:
  Task<FileResult<NodeStatus>> add_entry(EntryName entry, Metadata metadata, ThreadId thread,
                                         CallId call, std::function<Durability(Node&)> initialize);
  /// Closes the new file if `result` is an error.
  Task<FileResult<NodeStatus>> finish_creation(Inode open_file, CallId call,
                                               Task<FileResult<NodeStatus>> result);

  TreeState& state_;
  Tree& tree_ = state_.tree;
  TreeEditor& editor_;
  FileWriter& files_;
};

}  // namespace blobpool::filesystem
