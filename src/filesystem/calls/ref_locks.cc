#include "filesystem/calls/ref_locks.h"

#include <ranges>

namespace blobpool::filesystem {
namespace {

constexpr Duration kLockPollInterval = 5ms;

}  // namespace

Task<> RefLocks::add_lock(RefLock lock) {
  std::set<RefName> names;
  for (const PartSelector& selector : *lock) names.emplace(selector.table, selector.part);
  const auto is_awaited = [this](const RefName& name) {
    return std::ranges::contains(waiters_, name.first, &Waiter::table);
  };
  co_await changed_.wait_until([&] { return std::ranges::none_of(names, is_awaited); },
                               runtime_.get_time() + kOutageTimeout);
  locks_[++last_lock_id_] = {lock, std::move(names)};
}

Task<Status> RefLocks::remove_released_locks() {
  std::vector<std::uint64_t> released_ids;
  for (const auto& [id, lock] : locks_) {
    if (lock.owner.expired()) released_ids.push_back(id);
  }
  if (released_ids.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await feed_.apply_transactions(0s));
  if (feed_.is_stale()) co_return Status();
  for (const std::uint64_t id : released_ids) locks_.erase(id);
  changed_.notify_all();
  co_return Status();
}

bool RefLocks::contains_path(const Lock& lock, const Path& path) const {
  const std::set<RefName>& names = lock.names;
  RefName prefix(get_table_name(path.front()), "");
  if (names.contains({}) || names.contains(prefix) ||
      names.contains({state_.private_table, std::string(path.front())})) {
    return true;
  }
  for (const std::string_view component : path | std::views::drop(1)) {
    prefix.second += component;
    if (names.contains(prefix)) return true;
    prefix.second += '/';
  }
  // The marker of a directory, and the refs that a rename would move or overwrite.
  const auto name = names.lower_bound(prefix);
  return name != names.end() && name->first == prefix.first &&
         name->second.starts_with(prefix.second);
}

NodePointer RefLocks::find_locked_file() const {
  if (locks_.empty()) return nullptr;
  for (const auto& [inode, node] : state_.open_nodes) {
    if (node->has_unflushed_writes && is_locked(*node)) return node;
  }
  return nullptr;
}

bool RefLocks::is_locked(const Node& directory, std::string_view name) const {
  if (locks_.empty() || name.empty() || !directory.is_linked() ||
      state_.policies.is_engine_node(directory)) {
    return false;
  }
  Path path = directory.get_path();
  path.push_back(name);
  return std::ranges::any_of(locks_ | std::views::values,
                             [&](const Lock& lock) { return contains_path(lock, path); });
}

Task<bool> RefLocks::wait_until_unlocked(NodePointer directory, std::string name,
                                         TimePoint deadline) {
  const Path path = directory->get_path();
  const auto waiter = waiters_.insert(
      waiters_.end(),
      {get_table_name(path.empty() ? name : path.front()), {directory->inode, name}});
  const auto is_blocked = [&] {
    return is_locked(*directory, name) ||
           std::ranges::find(waiters_, waiter->entry, &Waiter::entry) != waiter;
  };
  while (co_await remove_released_locks() && is_blocked() && runtime_.get_time() < deadline)
    co_await changed_.wait(runtime_.get_time() + kLockPollInterval);
  waiters_.erase(waiter);
  changed_.notify_all();
  co_return !is_locked(*directory, name);
}

}  // namespace blobpool::filesystem
