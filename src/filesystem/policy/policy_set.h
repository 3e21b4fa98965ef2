#pragma once

#include "filesystem/clickhouse/clickhouse_policy.h"
#include "filesystem/policy/default_policy.h"

namespace blobpool::filesystem {

/// Selects the policy of a node or a ref.
class PolicySet {
 public:
  PolicySet(Runtime& runtime, Tree& tree, RefIndex& refs, ContentStore& contents,
            const std::string& private_table, ProcessFinder find_process)
      : default_(private_table),
        clickhouse_(runtime, tree, refs, contents, private_table, find_process) {}

  /// Returns nullptr inside the read-only directories of views and snapshots.
  Policy* find_policy(const Node& node);
  void observe_open(Node& node, ThreadId thread);
  /// Returns nullopt if the ref is not shown.
  std::optional<RefPath> find_ref_path(const VisibleChange& change);

  /// Whether an entry of the root with this name belongs to the file system itself.
  static bool is_reserved_name(std::string_view name);

 private:
  DefaultPolicy default_;
  ClickHousePolicy clickhouse_;
};

}  // namespace blobpool::filesystem
