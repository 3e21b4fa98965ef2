#include "clickhouse/disk/statements/mutation_order.h"

#include "base/log.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

// For a holder that has failed without removing its file.
constexpr Duration kLockTimeout = 3s;
// The previous holder's thread needs to be scheduled once. ClickHouse makes no call after that.
constexpr Duration kRegistrationDelay = 20ms;

}  // namespace

Task<> MutationOrder::acquire_lock(NodePointer file) {
  const Inode directory = file->parent->inode;
  while (file->is_linked()) {
    const TimePoint now = runtime_.get_time();
    std::erase_if(locks_, [&](const auto& entry) { return entry.second.expires_at <= now; });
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
  locks_[directory.inode] = {.expires_at = runtime_.get_time() + kRegistrationDelay};
  released_.notify_all();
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
