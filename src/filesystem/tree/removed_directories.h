#pragma once

#include <absl/container/flat_hash_map.h>

#include "filesystem/types.h"

namespace blobpool::filesystem {

/// Longer than the kernel caches a directory. It does not repeat a mkdir whose lookup gets ESTALE.
inline constexpr Duration kDirectoryRetentionTime = 2s;

/// The former entries of removed directories, each for at least kDirectoryRetentionTime.
class RemovedDirectories {
 public:
  struct FormerEntry {
    EntryName entry;
    /// Its entries were separate refs.
    bool was_plain = false;
  };

  void add_directory(Inode inode, FormerEntry entry) { recent_entries_[inode] = std::move(entry); }
  [[nodiscard]] const FormerEntry* find_entry(Inode inode) const {
    for (const auto* entries : {&recent_entries_, &older_entries_}) {
      if (const auto entry = entries->find(inode); entry != entries->end()) return &entry->second;
    }
    return nullptr;
  }
  /// Call it regularly.
  void remove_expired_entries(TimePoint now) {
    if (now < next_expiry_time_) return;
    next_expiry_time_ = now + kDirectoryRetentionTime;
    older_entries_ = std::exchange(recent_entries_, {});
  }

 private:
  absl::flat_hash_map<Inode, FormerEntry> recent_entries_;
  absl::flat_hash_map<Inode, FormerEntry> older_entries_;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace blobpool::filesystem
