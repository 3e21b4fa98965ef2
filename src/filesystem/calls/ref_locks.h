#pragma once

#include <list>

#include "blobpool/handover.h"
#include "filesystem/commit/feed_applier.h"

namespace blobpool::filesystem {

/// As in PartSelector, an empty table or part stands for all.
using RefSelection = std::set<RefName>;

inline RefSelection select_all_refs() { return {RefName()}; }
RefSelection select_locked_refs(const RefLock& lock);

/// The refs that requests of the member's other interfaces are writing. The mount commits a ref as
/// a whole, so it must not change one until the tree has the outcome of such a request.
class RefLocks {
 public:
  RefLocks(Runtime& runtime, TreeState& state, FeedApplier& feed)
      : runtime_(runtime), state_(state), feed_(feed) {}

  /// Awaits `preparation` first, and fails only with its error. Earlier locks of the same refs go
  /// first, as do reserved paths and the calls that already wait for one of the tables.
  Task<Status> add_lock(RefLock lock, Task<Status> preparation, TimePoint deadline);
  /// Removes the locks of the requests that have ended, once the tree has their changes.
  Task<Status> remove_released_locks();

  /// Returns a locked file with unflushed writes, or null. Its close may have returned already, so
  /// every later change and fsync must wait for it.
  [[nodiscard]] NodePointer find_locked_file() const;
  /// Returns false if there still is such a file at `deadline`, or if the feed has failed.
  Task<bool> wait_for_locked_files(TimePoint deadline);
  /// Returns the files with unflushed writes, other than an engine's.
  [[nodiscard]] std::vector<NodePointer> list_unflushed_files() const;
  /// Whether a change of the entry `name` of `directory` could write a locked ref. Always false
  /// for an engine's nodes, whose policy handles the writes of other interfaces.
  [[nodiscard]] bool is_locked(Node& directory, std::string_view name) const;
  [[nodiscard]] bool is_locked(const Node& node) const {
    return node.parent != nullptr && is_locked(*node.parent, node.name);
  }
  /// Returns false if the entry is still locked at `deadline`, or if the feed has failed. The waits
  /// for one entry end in the order of their calls.
  Task<bool> wait_until_unlocked(NodePointer directory, std::string name, TimePoint deadline);

  /// Call it at the end of each changing call. After ESTALE, the kernel repeats that only once.
  void record_call_result(ThreadId thread, bool is_stale);
  /// Call it before each lookup. In a repeated call, it waits as wait_until_unlocked() does, and
  /// delays new locks of the entry until the call ends, so that the lookup's result stays current.
  Task<bool> reserve_entry(EntryName entry, ThreadId thread);

 private:
  struct Lock {
    RefLock::weak_type owner;
    RefSelection names;
  };

  struct RepeatedCall {
    /// The kernel does not report that a system call has ended after a lookup.
    TimePoint expiry_time;
    std::vector<std::string> reserved_paths;
  };

  struct Waiter {
    std::string table;
    std::pair<Inode, std::string> entry;
  };

  [[nodiscard]] bool has_locks() const {
    return !locks_.empty() || !feed_.list_outdated_parts().empty();
  }
  [[nodiscard]] bool contains_path(const RefSelection& names, const Path& path) const;
  [[nodiscard]] bool has_preceding_call(const RefSelection& names) const;
  void remove_expired_calls();

  Runtime& runtime_;
  TreeState& state_;
  FeedApplier& feed_;
  std::uint64_t last_lock_id_ = 0;
  std::map<std::uint64_t, Lock> locks_;
  /// Of the pending calls of add_lock(), in their order.
  std::list<RefSelection> requested_locks_;
  std::list<Waiter> waiters_;
  std::map<ThreadId, RepeatedCall> repeated_calls_;
  Condition changed_{runtime_};
};

}  // namespace blobpool::filesystem
