#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "base/runtime.h"
#include "blobpool/member.h"

namespace blobpool::filesystem {

/// Remembers Member::get_table_access(), so that a call checks it without a suspension.
class TableAccessCache {
 public:
  TableAccessCache(Runtime& runtime, Member& member) : runtime_(runtime), member_(member) {}

  [[nodiscard]] std::optional<bool> find_writability(const std::string& table) const;
  /// True if the cached table has no writer, and is unwritable only until a handover is decided.
  /// Also true if the refusal has been invalidated since fetch_writability() returned it.
  [[nodiscard]] bool may_become_writable(const std::string& table) const;
  /// Waits through outages. But while the lease has lapsed, a table in which this member
  /// `has_own_ref` counts as writable, as it would if it had been cached.
  Task<bool> fetch_writability(std::string table, bool has_own_ref);

  void invalidate_table(const std::string& table);
  void invalidate_tables();

 private:
  struct CachedAccess {
    bool is_writable = false;
    bool is_awaiting_handover = false;
  };

  Runtime& runtime_;
  Member& member_;
  absl::flat_hash_map<std::string, CachedAccess> access_by_table_;
  std::uint64_t invalidation_count_ = 0;
};

}  // namespace blobpool::filesystem
