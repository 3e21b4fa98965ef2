#pragma once

#include <list>

#include "blobpool/handover.h"
#include "filesystem/commit/feed_applier.h"

namespace blobpool::filesystem {

/// The refs that requests of the member's other interfaces are writing. The mount commits a ref as
/// a whole, so it must not change one until the tree has the outcome of such a request.
class RefLocks {
 public:
  RefLocks(Runtime& runtime, TreeState& state, FeedApplier& feed)
      : runtime_(runtime), state_(state), feed_(feed) {}

  /// The calls that already wait for one of the tables go first.
  Task<> add_lock(RefLock lock);
  /// Removes the locks of the requests that have ended, once the tree has their changes.
  Task<Status> remove_released_locks();

  /// Returns a locked file with unflushed writes, or null. Its close may have returned already, so
  /// every later change and fsync must wait for it.
  [[nodiscard]] NodePointer find_locked_file() const;
  /// Whether a change of the entry `name` of `directory` could write a locked ref. Always false
  /// for an engine's nodes, whose policy handles the writes of other interfaces.
  [[nodiscard]] bool is_locked(const Node& directory, std::string_view name) const;
  [[nodiscard]] bool is_locked(const Node& node) const {
    return node.parent != nullptr && is_locked(*node.parent, node.name);
  }
  /// Returns false if the entry is still locked at `deadline`, or if the feed has failed. The waits
  /// for one entry end in the order of their calls.
  Task<bool> wait_until_unlocked(NodePointer directory, std::string name, TimePoint deadline);

 private:
  struct Lock {
    RefLock::weak_type owner;
    /// As in PartSelector.
    std::set<RefName> names;
  };

  struct Waiter {
    std::string table;
    std::pair<Inode, std::string> entry;
  };

  [[nodiscard]] bool contains_path(const Lock& lock, const Path& path) const;

  Runtime& runtime_;
  TreeState& state_;
  FeedApplier& feed_;
  std::uint64_t last_lock_id_ = 0;
  std::map<std::uint64_t, Lock> locks_;
  std::list<Waiter> waiters_;
  Condition changed_{runtime_};
};

}  // namespace blobpool::filesystem
