#include "filesystem/calls/ref_locks.h"

#include <absl/strings/str_join.h>

#include <ranges>

namespace blobpool::filesystem {
namespace {

constexpr Duration kLockPollInterval = 5ms;
constexpr Duration kRepeatedCallTimeout = 1s;

}  // namespace

RefSelection select_locked_refs(const RefLock& lock) {
  RefSelection names;
  for (const PartSelector& selector : *lock) names.emplace(selector.table, selector.part);
  return names;
}

Task<Status> RefLocks::add_lock(RefLock lock, Task<Status> preparation, TimePoint deadline) {
  const auto names = requested_locks_.insert(requested_locks_.end(), select_locked_refs(lock));
  const auto shares_name = [&](const RefSelection& other) {
    return std::ranges::any_of(other, [&](const RefName& name) { return names->contains(name); });
  };
  co_await changed_.wait_until(
      [&] { return std::ranges::none_of(requested_locks_.begin(), names, shares_name); });
  const Status status = co_await std::move(preparation);
  if (status) {
    remove_expired_calls();
    co_await changed_.wait_until([&] { return !has_preceding_call(*names); }, deadline);
    locks_[++last_lock_id_] = {lock, std::move(*names)};
  }
  requested_locks_.erase(names);
  changed_.notify_all();
  co_return status;
}

bool RefLocks::has_preceding_call(const RefSelection& names) const {
  for (const RepeatedCall& call : repeated_calls_ | std::views::values) {
    for (const std::string& path : call.reserved_paths) {
      if (contains_path(names, split_path(path))) return true;
    }
  }
  return std::ranges::any_of(names, [this](const RefName& name) {
    return std::ranges::contains(waiters_, name.first, &Waiter::table);
  });
}

void RefLocks::record_call_result(ThreadId thread, bool is_stale) {
  if (repeated_calls_.erase(thread) > 0) changed_.notify_all();
  if (is_stale && thread != 0)
    repeated_calls_[thread] = {runtime_.get_time() + kRepeatedCallTimeout};
}

void RefLocks::remove_expired_calls() {
  const auto is_expired = [this](const auto& entry) {
    return entry.second.expiry_time <= runtime_.get_time();
  };
  if (std::erase_if(repeated_calls_, is_expired) > 0) changed_.notify_all();
}

Task<bool> RefLocks::reserve_entry(EntryName entry, ThreadId thread) {
  remove_expired_calls();
  auto call = repeated_calls_.find(thread);
  if (call == repeated_calls_.end()) co_return true;
  const NodePointer directory = state_.tree.find_node(entry.directory).value_or(nullptr);
  if (!directory || !directory->is_linked() || state_.policies.is_engine_node(*directory) ||
      split_path(entry.name).empty()) {
    co_return true;
  }
  // Such a directory keeps its inode when its entries are replaced.
  Node* node = directory->find_child(entry.name);
  if (node != nullptr && node->get_ref_root().is_plain_directory()) co_return true;

  Path path = directory->get_path();
  path.push_back(entry.name);
  call->second.reserved_paths.push_back(absl::StrJoin(path, "/"));
  if (!is_locked(*directory, entry.name)) co_return true;
  const TimePoint deadline = runtime_.get_time() + kOutageTimeout;
  const Duration remaining_time =
      std::exchange(call->second.expiry_time, deadline) - runtime_.get_time();
  const bool is_unlocked = co_await wait_until_unlocked(directory, entry.name, deadline);
  call = repeated_calls_.find(thread);
  if (is_unlocked && call != repeated_calls_.end())
    call->second.expiry_time = runtime_.get_time() + remaining_time;
  co_return is_unlocked;
}

Task<Status> RefLocks::remove_released_locks() {
  remove_expired_calls();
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

bool RefLocks::contains_path(const RefSelection& names, const Path& path) const {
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
  if (!has_locks()) return nullptr;
  for (const NodePointer& file : list_unflushed_files()) {
    if (is_locked(*file)) return file;
  }
  return nullptr;
}

std::vector<NodePointer> RefLocks::list_unflushed_files() const {
  std::vector<NodePointer> files;
  for (const auto& [inode, node] : state_.open_nodes) {
    if (node->has_unflushed_writes && node->is_linked() && !state_.policies.is_engine_node(*node))
      files.push_back(node);
  }
  return files;
}

bool RefLocks::is_locked(Node& directory, std::string_view name) const {
  if (!has_locks() || name.empty() || !directory.is_linked() ||
      state_.policies.is_engine_node(directory)) {
    return false;
  }
  const Node& ref_root = directory.get_ref_root();
  Path path = ref_root.get_path();
  if (ref_root.is_plain_directory()) path.push_back(name);
  return contains_path({std::from_range, feed_.list_outdated_parts()}, path) ||
         std::ranges::any_of(locks_ | std::views::values,
                             [&](const Lock& lock) { return contains_path(lock.names, path); });
}

Task<bool> RefLocks::wait_for_locked_files(TimePoint deadline) {
  while (const NodePointer file = find_locked_file()) {
    if (!co_await wait_until_unlocked(file->parent->shared_from_this(), file->name, deadline))
      co_return false;
  }
  co_return true;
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
