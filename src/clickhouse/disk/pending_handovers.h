#pragma once

#include <set>

#include "clickhouse/disk/disk_layout.h"

namespace blobpool::clickhouse {

/// The tables whose promotion, demotion or restore the agent has yet to complete in ClickHouse.
/// A change of writer is recorded together with the tree's change, so the agent of the next
/// process finds it whenever this one ends.
class PendingHandovers {
 public:
  struct Listing {
    [[nodiscard]] bool is_empty() const {
      return promoted_tables.empty() && demoted_definitions.empty() && frozen_tables.empty();
    }

    std::vector<std::string> promoted_tables;
    std::vector<std::shared_ptr<PartHandle>> demoted_definitions;
    std::set<std::string> frozen_tables;
    /// ClickHouse's caches can hold parts of a table that it has unloaded.
    bool has_unloaded_table = false;
  };

  PendingHandovers(const filesystem::PolicyContext& context, const DiskLayout& layout)
      : journal_(context.journal), refs_(context.refs), layout_(layout) {}

  /// From then on, changes are recorded, and a demoted table keeps the parts that its new writer
  /// drops, for running queries.
  void register_agent() { has_agent_.get_mutable() = true; }
  [[nodiscard]] bool has_agent() const { return *has_agent_; }

  /// Call it with each ref that the mount has not committed itself, or whose writer has changed.
  void observe_change(const VisibleChange& change);
  void end_promotion(const std::string& pool_table) { promoted_tables_.erase(pool_table); }
  /// Call it when ClickHouse has unloaded `uuid`, also for a restore. Until record_load(), a
  /// followed definition with that UUID starts no demotion.
  void end_demotion(const std::string& uuid);
  void record_load(const std::string& uuid) { unloaded_uuids_.erase(uuid); }
  [[nodiscard]] bool is_demoting(const std::string& uuid) const {
    return demoted_definitions_.contains(uuid);
  }
  /// Fails if `definition` is that of a database with a table that awaits its demotion. ClickHouse
  /// would rename that table, and the pool would not.
  [[nodiscard]] FileStatus check_database_rename(const Node& definition) const;

  /// While it is set, no client's statement can give the name to a table, or take it from one. A
  /// restore would otherwise replace the parts of a table that it has not unloaded.
  void set_name_suspended(const std::string& pool_table, bool is_suspended);
  [[nodiscard]] bool is_name_suspended(const std::string& pool_table) const {
    return suspended_names_.contains(pool_table);
  }
  /// Fails if that forbids the rename of `file`.
  [[nodiscard]] FileStatus check_names_not_suspended(const Node& file, const Node& new_parent,
                                                     std::string_view new_name) const;
  /// The table, if it exists, cannot publish or remove a part, so a follower's table can equal it.
  void freeze_table(const std::string& pool_table);
  /// A frozen table then awaits its promotion.
  void unfreeze_table(const std::string& pool_table);
  [[nodiscard]] FileStatus check_not_frozen(const Node& directory) const {
    return frozen_tables_.contains(directory.name) ? make_errno(EROFS) : FileStatus();
  }

  Listing list_tables();

 private:
  [[nodiscard]] bool is_own_table(const std::string& pool_table) const {
    return refs_.find_node({pool_table, std::string(kDefinitionRef)}) != nullptr;
  }

  Journal& journal_;
  const RefIndex& refs_;
  const DiskLayout& layout_;
  std::set<std::string> suspended_names_;
  Journaled<bool> has_agent_{journal_, "has_agent"};
  JournaledMap<std::string, std::monostate> promoted_tables_{journal_, "promoted_tables"};
  // The remaining keys are UUIDs.
  JournaledMap<std::string, std::shared_ptr<PartHandle>> demoted_definitions_{
      journal_, "demoted_definitions"};
  JournaledMap<std::string, std::monostate> unloaded_uuids_{journal_, "unloaded_uuids"};
  JournaledMap<std::string, std::string> frozen_tables_{journal_, "frozen_tables"};
};

}  // namespace blobpool::clickhouse
