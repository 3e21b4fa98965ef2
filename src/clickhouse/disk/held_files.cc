#include "clickhouse/disk/held_files.h"

#include "base/log.h"

namespace blobpool::clickhouse {
namespace {

// No engine restarts faster. A younger hold is of a running statement, and the table's reader is
// another program.
constexpr Duration kMinRollbackAge = 200ms;

}  // namespace

void HeldFiles::hold_file(Node& file, std::optional<std::uint64_t> previous_size) {
  file.held_until = kNoDeadline;
  holds_.try_emplace(file.inode, previous_size, runtime_.get_time());
}

void HeldFiles::release_file(Node& file) {
  if (holds_.erase(file.inode) == 0) return;
  file.held_until = TimePoint::min();
  tree_.mark_dirty(file);
}

void HeldFiles::release_entries(Node* directory) {
  if (directory == nullptr || holds_.empty()) return;
  for (const auto& [name, child] : directory->children) release_file(*child);
}

void HeldFiles::roll_back_files(const Node& directory) {
  std::erase_if(holds_, [&](const auto& entry) {
    const auto& [inode, hold] = entry;
    const NodePointer file = tree_.find_node(inode).value_or(nullptr);
    if (!file || file->held_until != kNoDeadline) return true;
    if ((file->parent != &directory && file->parent->parent != &directory) ||
        hold.start_time + kMinRollbackAge > runtime_.get_time()) {
      return false;
    }
    log_event(LogLevel::info, "mount_change_rolled_back", "directory={} file={}", directory.name,
              file->name);
    file->held_until = TimePoint::min();
    file->version.reset();
    hold.previous_size ? file->get_mutable_content().set_size(*hold.previous_size)
                       : tree_.remove_node(*file);
    return true;
  });
}

}  // namespace blobpool::clickhouse
