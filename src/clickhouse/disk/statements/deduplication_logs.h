#pragma once

#include "clickhouse/disk/file_system_types.h"
#include "clickhouse/disk/part_name.h"

namespace blobpool::clickhouse {

inline constexpr std::string_view kDeduplicationLogDirectory = "deduplication_logs";

/// A line of a deduplication log: "TYPE\tPART\tBLOCK".
struct DeduplicationRecord {
  static constexpr char kRemovalType = '2';

  static std::optional<DeduplicationRecord> parse(std::string_view line);

  bool is_addition = false;
  PartName part;
  std::string block_id;
};

/// ClickHouse discards an INSERT whose block is in the table's deduplication log, so the log must
/// never have a block whose rows the table lacks.
///
/// The records that add blocks precede their part, and are one commit group until that is
/// published. A batch of asynchronous inserts is one part with a block for each insert.
/// The records that remove blocks are a statement's last calls, so the last of them is committed.
class DeduplicationLogs {
 public:
  DeduplicationLogs(Journal& journal, Tree& tree, CommitGroups& groups)
      : tree_(tree), groups_(groups), newest_blocks_(journal, "deduplication_blocks") {}

  /// `logs` has the text of each log that ClickHouse loads, oldest first.
  void observe_load(const Node& directory, std::span<const std::string> logs);
  Durability observe_write(Node& log, std::uint64_t offset, std::string_view bytes);
  void observe_insert(const Node& directory);
  void observe_covering_part(const Node& directory, const PartName& name);
  void reset_table(const Node& directory);

 private:
  struct Block {
    PartName part;
    std::string id;
    /// ClickHouse is about to remove it from the log, after the partition's older blocks.
    bool is_covered = false;
  };

  Tree& tree_;
  CommitGroups& groups_;
  /// By table and partition.
  JournaledMap<std::pair<Inode, std::string>, Block> newest_blocks_;
};

}  // namespace blobpool::clickhouse
