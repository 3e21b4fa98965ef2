#include "clickhouse/disk/statements/mutation_order.h"

#include "base/log.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

// For a holder that has failed without removing its file.
constexpr Duration kLockTimeout = 3s;
// A mutation that ClickHouse does not start is taken for registered after this much time in which
// no call has locked the table's directory. Such a call can block the mutex of the registration.
constexpr Duration kRegistrationTime = 300ms;
constexpr Duration kSampleInterval = 10ms;

}  // namespace

MutationOrder::MutationOrder(Runtime& runtime, Journal& journal, Tree& tree)
    : runtime_(runtime), tree_(tree), released_(runtime), locks_(journal, "mutation_locks") {
  // The holders have been waiting for this process.
  for (const auto& [directory, lock] : locks_) {
    locks_[directory].expires_at = std::max(lock.expires_at, runtime.get_time() + kLockTimeout);
    if (lock.has_reply) runtime.spawn(release_unapplied_mutation(directory, lock.holder));
  }
}

Task<> MutationOrder::acquire_lock(NodePointer file) {
  const Inode directory = file->parent->inode;
  while (file->is_linked()) {
    const TimePoint now = runtime_.get_time();
    if (const auto held = locks_.find(directory);
        held != locks_.end() && held->second.expires_at <= now) {
      // The holder's rename may be waiting in the kernel.
      held->second.expires_at = now + kLockTimeout;
      if (!tree_.is_directory_locked(directory)) locks_.erase(held);
    }
    const Lock lock = locks_.try_emplace(directory, file->inode, now + kLockTimeout).first->second;
    if (lock.holder == file->inode) break;
    co_await released_.wait(lock.expires_at);
  }
}

void MutationOrder::extend_lock(const Node& directory, Inode holder) {
  if (holder != 0 && find_holder(directory) == holder)
    locks_[directory.inode].expires_at = kNoDeadline;
}

void MutationOrder::release_lock(const Node& directory, Inode holder) {
  if (holder == 0 || find_holder(directory) != holder) return;
  locks_.erase(directory.inode);
  released_.notify_all();
}

void MutationOrder::observe_reply(const Node& file) {
  if (find_holder(*file.parent) != file.inode) return;
  locks_.at(file.parent->inode).has_reply = true;
  runtime_.spawn(release_unapplied_mutation(file.parent->inode, file.inode));
}

void MutationOrder::observe_mutated_part(const Node& directory, std::uint64_t mutation_number) {
  const Node* file = find_mutation(directory, mutation_number);
  if (file != nullptr) release_lock(directory, file->inode);
}

Task<> MutationOrder::release_unapplied_mutation(Inode directory, Inode holder) {
  const auto is_held = [&] {
    return locks_.contains(directory) && locks_.at(directory).holder == holder;
  };
  for (Duration unlocked_time = 0s; is_held(); co_await runtime_.sleep_for(kSampleInterval)) {
    if (!tree_.is_directory_locked(directory)) unlocked_time += kSampleInterval;
    if (unlocked_time < kRegistrationTime) continue;
    locks_.erase(directory);
    released_.notify_all();
  }
}

Inode MutationOrder::find_holder(const Node& directory) const {
  const auto lock = locks_.find(directory.inode);
  return lock == locks_.end() ? 0 : lock->second.holder;
}

FileStatus check_mutation_number(const Node& directory, std::uint64_t number) {
  for (const Node* file : list_entries(directory, kMutationPrefix)) {
    if (parse_mutation_number(file->name) <= number) continue;
    log_event(LogLevel::warning, "clickhouse_write_refused",
              "ClickHouse could skip mutation={} of the table with uuid={}, because it already has "
              "{}; repeat the statement",
              number, directory.name, file->name);
    return make_errno(EAGAIN);
  }
  return {};
}

}  // namespace blobpool::clickhouse
