#include "clickhouse/disk/statements/mutation_order.h"

#include <absl/cleanup/cleanup.h>

#include "clickhouse/disk/refusal.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

// For one holder whose statement is not known to be running, while both ClickHouse and this process
// are running.
constexpr Duration kLockTimeout = 7s;
// ClickHouse usually starts a mutation sooner, which saves the query.
constexpr Duration kCheckDelay = 20ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void MutationOrder::observe_creation(const Node& file, ThreadId thread) {
  if (thread != 0 && get_lock(file.parent->inode).thread == thread) reset_table(*file.parent);
  std::erase_if(creators_, [this](const auto& entry) { return !tree_.find_node(entry.first); });
  creators_[file.inode] = thread;
}

Task<> MutationOrder::acquire_lock(NodePointer file) {
  const Inode directory = file->parent->inode;
  Lock awaited_lock;
  TimePoint deadline;
  const auto creator = creators_.extract(file->inode);
  const Lock own_lock{.holder = file->inode, .thread = creator ? creator.mapped() : 0};
  ++waiter_count_;
  const absl::Cleanup remove_waiter = [this] { --waiter_count_; };
  while (file->is_linked()) {
    const Lock lock = locks_.try_emplace(directory, own_lock).first->second;
    if (lock.holder == file->inode) break;
    const TimePoint now = runtime_.get_time();
    // A call that locks the directory blocks the holder's rename, and can block its registration.
    if (std::exchange(awaited_lock, lock) != lock || tree_.is_directory_locked(directory))
      deadline = now + kLockTimeout;
    if (const auto progress = progress_times_.find(directory); progress != progress_times_.end())
      deadline = std::max(deadline, progress->second + kLockTimeout);
    if (deadline <= now) {
      if (lock.number == 0) locks_[directory] = own_lock;
      break;
    }
    if (checked_directories_.insert(directory).second)
      runtime_.spawn(check_registration(tree_.find_node(directory).value(), lock, file));
    co_await changed_.wait(now + kRetryDelay);
    const Duration elapsed = runtime_.get_time() - now;
    deadline += engine_.is_stopped() ? elapsed : std::max(elapsed - kRetryDelay, Duration());
  }
}

Task<> MutationOrder::check_registration(NodePointer directory, Lock lock, NodePointer waiter) {
  co_await runtime_.sleep_for(kCheckDelay);
  if (get_lock(directory->inode) == lock) {
    const NodePointer file = tree_.find_node(lock.holder).value_or(nullptr);
    bool is_settled = !file || !file->is_linked();
    if (!is_settled) {
      const ThreadId thread = lock.thread != 0 && engine_.has_thread(lock.thread)
                                  ? engine_.find_namespace_thread(lock.thread)
                                  : 0;
      const MutationProgress progress = co_await fetch_mutation_progress(
          run_query_, {directory->name, lock.number, thread, waiter_count_});
      if (progress == MutationProgress::running && get_lock(directory->inode) == lock)
        progress_times_[directory->inode] = runtime_.get_time();
      is_settled = progress == MutationProgress::settled;
      if (!is_settled) co_await runtime_.sleep_for(kRetryDelay);
    }
    if (is_settled && waiter->is_linked()) release_lock(directory->inode, lock.holder);
  }
  checked_directories_.erase(directory->inode);
  changed_.notify_all();
}

FileStatus MutationOrder::admit_mutation(const Node& file, std::uint64_t number, ThreadId thread) {
  const Node& directory = *file.parent;
  const Inode holder = get_lock(directory.inode).holder;
  const auto is_later = [&](const Node* other) {
    return parse_mutation_number(other->name) > number;
  };
  if ((holder != 0 && holder != file.inode) ||
      std::ranges::any_of(list_entries(directory, kMutationPrefix), is_later)) {
    return refuse_write(EAGAIN,
                        "ClickHouse could register mutation={} of the table with uuid={} out of "
                        "order, and skip a mutation; repeat the statement",
                        number, directory.name);
  }
  locks_[directory.inode] = {file.inode, number, thread};
  changed_.notify_all();
  return {};
}

void MutationOrder::observe_mutated_part(const Node& directory, std::uint64_t mutation_number) {
  const Node* file = find_mutation(directory, mutation_number);
  if (file != nullptr) release_lock(directory.inode, file->inode);
}

void MutationOrder::release_lock(Inode directory, Inode holder) {
  if (holder == 0 || get_lock(directory).holder != holder) return;
  locks_.erase(directory);
  progress_times_.erase(directory);
  changed_.notify_all();
}

void MutationOrder::reset_table(const Node& directory) {
  release_lock(directory.inode, get_lock(directory.inode).holder);
}

MutationOrder::Lock MutationOrder::get_lock(Inode directory) const {
  const auto lock = locks_.find(directory);
  return lock == locks_.end() ? Lock() : lock->second;
}

}  // namespace blobpool::clickhouse
