#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "blobpool/part_feed.h"
#include "clickhouse/disk/part_name.h"
#include "clickhouse/disk/ref_names.h"

namespace blobpool::clickhouse {

/// One ref of a table.
struct TableRef {
  std::shared_ptr<PartHandle> handle;
  /// The table's UUID on its writer.
  std::string uuid;
};

struct RefChange {
  TableRef ref;
  bool is_dropped = false;
  PartStep step;
};

/// All that ClickHouse needs to load one state of a table.
struct TableSnapshot {
  std::shared_ptr<PartHandle> definition;
  /// The active parts, and the mutations that some of them lack; or a file table's files.
  std::vector<std::shared_ptr<PartHandle>> entries;
};

/// An empty part that ClickHouse keeps although the writer drops it. Its view gets a copy of the
/// files, so that it pins no blob.
struct RetainedPart {
  std::string name;
  std::shared_ptr<PartHandle> source;
  /// The contents by path. Views::prepare_step() reads them.
  std::map<std::string, std::string> files;
};

/// Parts that one refresh can load.
struct RefreshStep {
  std::vector<std::shared_ptr<PartHandle>> added_parts;
  std::vector<std::shared_ptr<PartHandle>> covered_parts;
  /// The parts that later steps will add. Each is reported once.
  std::vector<std::shared_ptr<PartHandle>> later_parts;
  /// Unless all of these have no rows, this step and the later ones are invalid.
  std::vector<std::shared_ptr<PartHandle>> presumed_empty_parts;
  /// If set, this is the only new part.
  std::optional<RetainedPart> covering_part;
  /// This step or an earlier one has added them.
  std::vector<RetainedPart> dropped_parts;
};

/// A writer's table, and the changes that the local ClickHouse has yet to load.
///
/// A refresh only adds parts, one at a time, and each replaces the parts that it covers. A change
/// that cannot be cut into such steps, each ending in a state that the writer had, needs a reload.
///
/// The writer removes rows by covering them with empty parts, which it then drops. ClickHouse
/// *retains* those here until the next reload.
class FollowedTable {
 public:
  /// Applies this table's share of one transaction.
  void apply_transaction(std::span<const RefChange> changes);
  void require_reload();

  [[nodiscard]] bool needs_reload() const { return needs_reload_; }
  [[nodiscard]] bool has_changes() const { return needs_reload_ || !steps_.empty(); }
  [[nodiscard]] bool has_refs() const { return !ref_counts_by_uuid_.empty(); }
  /// The count of active parts once the steps have been loaded. Requires not needs_reload().
  [[nodiscard]] std::size_t get_active_part_count() const {
    return active_parts_.size() + retained_parts_.size();
  }
  /// The count of inactive parts that ClickHouse then has in memory.
  [[nodiscard]] std::size_t get_covered_part_count() const { return covered_part_count_; }
  /// Adds those parts to their sum over all calls since the last snapshot, and returns that sum.
  std::size_t accumulate_covered_parts() { return covered_part_sum_ += covered_part_count_; }
  /// Whether a part that had a staging name in the first transaction still has it.
  [[nodiscard]] bool has_initial_staged_parts() const { return !initial_staged_parts_.empty(); }
  /// Returns nullptr if the table is dropped.
  [[nodiscard]] std::shared_ptr<PartHandle> find_definition() const {
    const auto definition = metadata_files_.find(std::string(kDefinitionRef));
    return definition == metadata_files_.end() ? nullptr : definition->second.handle;
  }
  /// Of the writer's table, including the parts that others cover.
  [[nodiscard]] std::size_t get_part_count() const { return parts_.size(); }
  [[nodiscard]] std::size_t get_step_count() const { return steps_.size(); }
  /// Several writers have a table of this name.
  [[nodiscard]] bool is_conflicted() const;

  /// Returns the current state, or nullopt if the table is dropped, detached or conflicted. Later
  /// steps are relative to it.
  std::optional<TableSnapshot> take_snapshot();
  /// ClickHouse has the last snapshot, and also the empty parts `names`.
  void retain_parts(const std::vector<std::string>& names);
  /// Requires has_changes() and not needs_reload().
  RefreshStep take_step();

 private:
  struct PendingStep {
    RefreshStep step;
    /// The last added part that is no clone.
    std::optional<PartName> last_part;
    /// The mutation that has produced all of its parts, or 0.
    std::uint64_t mutation = 0;
    /// How many of its added parts an earlier step has reported.
    std::size_t reported_part_count = 0;
  };

  struct ChangedPart {
    PartName name;
    PartStep step;
  };

  template <typename Key>
  bool update_ref(std::map<Key, TableRef>& refs, const Key& key, const RefChange& change);
  /// ClickHouse truncates a Log table's files to revert an incomplete INSERT. A restore, or
  /// several statements in one transaction, can replace a file with another of the same size.
  [[nodiscard]] bool is_rewrite(const RefChange& change) const;
  void publish_data_files();
  /// Returns the parts that `part` covers, or nullopt if it is covered itself.
  std::optional<std::vector<std::shared_ptr<PartHandle>>> activate_part(const PartName& part);
  std::vector<std::shared_ptr<PartHandle>> remove_covered_parts(const PartName& part);
  [[nodiscard]] bool overlaps_retained_part(const PartName& part) const;
  /// Requires a reload if that is cheaper than further steps, or frees much memory.
  void check_limits();
  /// Loads the empty parts of one statement as a single part, which makes them atomic.
  void add_covering_step(std::span<const PartName> parts);
  void drop_part(const PartName& part);
  /// Returns whether `added_parts`, which are sorted, are exactly the writer's next steps.
  bool advance_sequence(std::span<const ChangedPart> added_parts,
                        std::span<const ChangedPart> dropped_parts, bool has_unpublished_insert);
  void add_step(const PartName& part, PartKind kind);

  /// The definition and the flag of DETACH TABLE PERMANENTLY.
  std::map<std::string, TableRef> metadata_files_;
  std::map<std::uint64_t, TableRef> mutations_;
  std::map<PartName, TableRef> parts_;
  /// The files of a Log, Set or Join table: now, and at the end of its last statement.
  std::map<std::string, TableRef> data_files_;
  std::vector<std::shared_ptr<PartHandle>> published_files_;
  std::map<std::string, std::size_t> ref_counts_by_uuid_;
  std::set<std::string> initial_staged_parts_;
  /// The PartStep::sequence of the writer's last part, unless that is unknown.
  std::optional<std::uint64_t> last_sequence_ = 0;
  /// Several writers have a MergeTree table of this name, whose definitions and UUIDs may be equal.
  bool is_version_file_conflicted_ = false;

  bool needs_reload_ = true;
  // The remaining members are valid unless `needs_reload_`.
  /// ClickHouse's parts after the last step.
  std::map<PartName, std::shared_ptr<PartHandle>> active_parts_;
  /// Its other active parts. They are empty, and no two parts overlap.
  std::set<PartName> retained_parts_;
  std::deque<PendingStep> steps_;
  /// Since the last snapshot.
  std::size_t covered_part_count_ = 0;
  std::size_t covered_part_sum_ = 0;
  /// The highest mutation that the last snapshot has left out.
  std::uint64_t omitted_mutation_ = 0;
};

/// Requires reloads until the covered parts of all tables are a small share of ClickHouse's memory.
/// Call it periodically. The first table is the one whose covered parts have used the most memory
/// and time for the cost of its reload, which minimizes the total cost.
void limit_covered_parts(const std::vector<FollowedTable*>& tables);

}  // namespace blobpool::clickhouse
