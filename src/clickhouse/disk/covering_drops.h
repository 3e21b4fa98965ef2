#pragma once

#include <vector>

#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {

/// Keeps the ref of a removed empty part until the parts that it covers are removed too. Two of
/// ClickHouse's threads can remove them in the other order, and the dropped rows would then return,
/// on readers and after a crash.
class CoveringDrops {
 public:
  CoveringDrops(Runtime& runtime, Tree& tree) : runtime_(runtime), tree_(tree) {}

  /// Call it after each rename of a part, which may be its removal.
  void observe_rename(Node& part, std::string_view old_name);
  /// Removes the covered parts that a killed ClickHouse has left, before it loads the table again.
  void complete_drops(const Node& directory);

 private:
  struct Drop {
    NodePointer part;
    PartName name;
    Inode directory = 0;
    TimePoint deadline;
  };

  void release_matching(const Node& directory, const std::function<bool(const Drop&)>& predicate);

  Runtime& runtime_;
  Tree& tree_;
  std::vector<Drop> drops_;
};

}  // namespace blobpool::clickhouse
