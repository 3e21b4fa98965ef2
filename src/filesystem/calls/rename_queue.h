#pragma once

#include <list>
#include <map>

#include "filesystem/commit/commit_log.h"
#include "filesystem/tree/node.h"

namespace blobpool::filesystem {

/// An engine holds its table's lock during the rename of some staging directories, and so during
/// their commit. Its readers would starve behind the writers that wait for that lock. The writers
/// wait here instead, and one at a time is admitted, when its commit can start at once.
///
/// The queue only affects latencies, so it has timeouts, and is not journaled.
class RenameQueue {
 public:
  RenameQueue(Runtime& runtime, CommitLog& log) : runtime_(runtime), log_(log) {}

  /// Call it in the last call before `thread` takes the lock for the rename of `staging`.
  Task<> wait_for_admission(NodePointer staging, ThreadId thread);
  /// Call it after the commit of each rename.
  void release_entry(const Node& node);

 private:
  struct Entry {
    NodePointer staging;
    ThreadId thread = 0;
    /// Set at its admission. Without a rename until then, it no longer delays the next entry.
    TimePoint deadline = kNoDeadline;
  };
  using Queue = std::list<std::shared_ptr<Entry>>;

  /// Removes the admitted entry of the queue of `directory` if `is_removed` holds for it.
  void remove_admitted_entry(Inode directory, const std::function<bool(const Entry&)>& is_removed);

  Runtime& runtime_;
  CommitLog& log_;
  Condition changed_{runtime_};
  /// By the inode of the table's directory. Only the first entry of a queue can be admitted.
  std::map<Inode, Queue> queues_;
};

}  // namespace blobpool::filesystem
