#pragma once

#include "clickhouse/disk/file_system_types.h"
#include "clickhouse/disk/statements/part_step.h"

namespace blobpool::clickhouse {

/// The kind of the part that ClickHouse stages as `staging_name` in a table's `directory`.
PartKind classify_part(const Node& directory, std::string_view staging_name);
/// Whether that is an empty part with which a partition statement removes the parts that it covers.
bool is_covering_part(const Node& directory, std::string_view staging_name);
/// The step that the ref of `part` has, or the default.
PartStep get_stored_step(const Node& part);

/// Gives each published part its step, and keeps that until the part's ref has it.
class PartSteps {
 public:
  PartSteps(Journal& journal, Tree& tree)
      : tree_(tree), new_steps_(journal, "part_steps"), sequences_(journal, "step_sequences") {}

  /// Call it when ClickHouse has given `part` its name in a table's directory.
  void add_step(const Node& part, PartKind kind);
  /// The step for the next ref of `part`.
  [[nodiscard]] PartStep get_step(const Node& part) const;
  /// Call it when ClickHouse loads or removes the table.
  void reset_table(const Node& directory) { sequences_.erase(directory.inode); }

 private:
  void remove_stored_steps();

  Tree& tree_;
  JournaledMap<Inode, PartStep> new_steps_;
  /// The last sequence number, by the inode of the table's directory.
  JournaledMap<Inode, std::uint64_t> sequences_;
  /// The size of both maps after the last remove_stored_steps().
  std::size_t retained_count_ = 0;
};

}  // namespace blobpool::clickhouse
