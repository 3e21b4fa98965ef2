#pragma once

#include <memory>

#include "base/indexed_map.h"
#include "refs/state/part_entry.h"

namespace blobpool {

class NodeCache;

/// The net effect of the log on a table's runs.
struct TableChanges {
  PartSet puts;
  /// Of refs in the runs.
  PartSet drops;
  std::uint64_t record_count = 0;
};

/// Runs in the bucket, and changes in memory. The counts include both.
struct LayeredTable : StoredTable {
  /// Null if there are none. Copied on write, so a copy of the table is a cheap, fixed view.
  std::shared_ptr<TableChanges> changes;

  [[nodiscard]] const StoredTable& get_stored_part() const { return *this; }
  [[nodiscard]] std::uint64_t get_change_count() const {
    return changes ? changes->record_count : 0;
  }
  /// True if neither has changed since one was copied from the other.
  [[nodiscard]] bool is_same_view(const LayeredTable& other) const {
    return changes == other.changes && runs == other.runs;
  }
};

/// The refs of a namespace. No table is empty. Applying the log reads no run; a RefReader does.
class LayeredRefs {
 public:
  using Tables = IndexedMap<LayeredTable>;

  /// Without a cache there can be no runs.
  explicit LayeredRefs(std::shared_ptr<NodeCache> cache) : cache_(std::move(cache)) {}
  LayeredRefs() = default;

  [[nodiscard]] const std::shared_ptr<NodeCache>& get_cache() const { return cache_; }
  [[nodiscard]] const Tables& get_tables() const { return tables_; }
  /// Empty if the table is absent.
  [[nodiscard]] const LayeredTable& get_table(std::string_view name) const;
  [[nodiscard]] std::uint64_t count_refs() const;

  void add_table(const std::string& name, LayeredTable table) { tables_[name] = std::move(table); }
  void add_tables(const TableDirectory& directory);
  void apply_transaction(const Transaction& transaction);

 private:
  std::shared_ptr<NodeCache> cache_;
  Tables tables_;
};

}  // namespace blobpool
