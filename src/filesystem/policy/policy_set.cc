#include "filesystem/policy/policy_set.h"

#include "filesystem/clickhouse/ref_names.h"
#include "filesystem/view_host.h"

namespace blobpool::filesystem {

Policy* PolicySet::find_policy(const Node& node) {
  const Node* top = &node;
  while (top->parent != nullptr && top->parent->parent != nullptr) top = top->parent;
  if (top->parent == nullptr || !is_reserved_name(top->name)) return &default_;
  return top->name == kClickHouseDisk ? &clickhouse_ : nullptr;
}

std::optional<RefPath> PolicySet::find_ref_path(const VisibleChange& change) {
  if (parse_clickhouse_ref(change.part->get_table(), change.part->get_info())) {
    return clickhouse_.find_ref_path(change);
  }
  std::optional<RefPath> path = default_.find_ref_path(change);
  if (!path) return path;
  const std::string_view top_name = std::string_view(path->path).substr(0, path->path.find('/'));
  const bool is_own_disk = top_name == kClickHouseDisk && change.is_own &&
                           change.part->get_table().starts_with(kPrivateTablePrefix);
  return is_own_disk || !is_reserved_name(top_name) ? path : std::nullopt;
}

bool PolicySet::is_reserved_name(std::string_view name) {
  return name == kClickHouseDisk || name == kViewDirectory || name == kSnapshotDirectory;
}

}  // namespace blobpool::filesystem
