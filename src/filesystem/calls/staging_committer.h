#pragma once

#include "filesystem/calls/tree_editor.h"

namespace blobpool::filesystem {

/// Commits an engine's staging directory before its rename, at the call that its StagingPlan names.
class StagingCommitter {
 public:
  StagingCommitter(UploadContext& uploads, Tree& tree, TreeEditor& editor)
      : uploads_(uploads), tree_(tree), editor_(editor) {}

  /// Call it at the fsync of the directory.
  Task<FileStatus> sync_staging(NodePointer staging, ThreadId thread);
  /// Call it once the directory's time has been set.
  Task<FileStatus> observe_time_change(NodePointer staging, ThreadId thread);

 private:
  /// Commits the directory and its successors under their staging names, each with a later time
  /// than the previous one.
  Task<FileStatus> commit_staging(NodePointer staging, StagingPlan plan, ThreadId thread);

  UploadContext& uploads_;
  Tree& tree_;
  TreeEditor& editor_;
  Journaled<FileTime> last_early_commit_time_{uploads_.journal, "last_early_commit"};
  /// The successors that are durable, until their own commit trigger.
  std::map<Inode, std::weak_ptr<PartVersion>> durable_successors_;
};

}  // namespace blobpool::filesystem
