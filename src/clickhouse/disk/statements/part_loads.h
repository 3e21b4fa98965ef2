#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// The load of a part counts the marks up to the end of a marks file. Embedded ClickHouse takes a
/// failed read for that end, so it would load the part without rows, and then remove it as empty.
/// This makes the load's last open fail instead.
class PartLoads {
 public:
  PartLoads(Journal& journal, Tree& tree)
      : tree_(tree), read_errors_(journal, "failed_marks_reads") {}

  void observe_failed_read(const Node& file, int error_number);
  FileStatus check_open(const Node& file);

 private:
  Tree& tree_;
  /// By the directory of a part or projection: the errno since its latest load began.
  JournaledMap<Inode, int> read_errors_;
};

}  // namespace blobpool::clickhouse
