#pragma once

#include <set>

#include "filesystem/commit/tree_committer.h"

namespace blobpool::filesystem {

/// Makes calls wait for their commits, and refuses a statement that could not be committed while
/// it has had no effect yet. Once a commit has been sent, nothing can withdraw it.
class CommitGate {
 public:
  CommitGate(UploadContext& uploads, CommitLog& log, TreeCommitter& committer)
      : runtime_(uploads.runtime),
        outages_(uploads.outages),
        log_(log),
        committer_(committer),
        released_(uploads.journal, "released_calls") {}

  /// Fails with EAGAIN in an outage.
  Task<FileStatus> check_store(StoreCheck check, Caller caller);
  /// Commits the changes so far. They stay queued if the wait ends in an outage.
  Task<FileStatus> commit_changes(Caller caller, Inode changed_node);
  /// Whether the node's change was reported as complete, but a crash could still undo it.
  [[nodiscard]] bool is_released(Inode node) const {
    return log_.get_committed_count() < released_->transaction_count &&
           released_->nodes.contains(node);
  }
  Task<FileStatus> wait_until_durable(const Caller& caller);

 private:
  struct ReleasedCalls {
    /// Up to the last whose call was released.
    std::uint64_t transaction_count = 0;
    std::set<Inode> nodes;
  };

  Runtime& runtime_;
  OutageMonitor& outages_;
  CommitLog& log_;
  TreeCommitter& committer_;
  /// Those that are inside a statement: they have probed the store, or have been released, and have
  /// completed no commit since.
  std::set<ThreadId> admitted_threads_;
  Journaled<ReleasedCalls> released_;
};

}  // namespace blobpool::filesystem
