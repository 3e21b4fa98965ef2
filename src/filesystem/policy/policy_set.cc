#include "filesystem/policy/policy_set.h"

#include "filesystem/clickhouse/ref_names.h"
#include "filesystem/view_host.h"

namespace blobpool::filesystem {
namespace {

/// Returns the name of the root's entry that contains `node`, or an empty string if there is none.
std::string_view get_top_name(const Node& node) {
  const Node* top = &node;
  while (top->parent != nullptr && top->parent->parent != nullptr) top = top->parent;
  return top->parent == nullptr ? std::string_view() : top->name;
}

// Only a compact part has the mark file data.cmrk4.
bool is_wide_column(const Node& node) {
  if (!node.name.ends_with(".bin")) return false;
  const std::string_view top_name = get_top_name(node);
  return (top_name == kClickHouseDisk || top_name == kViewDirectory) &&
         node.parent->find_child("data.cmrk4") == nullptr;
}

}  // namespace

Policy* PolicySet::find_policy(const Node& node) {
  const std::string_view top_name = get_top_name(node);
  if (!is_reserved_name(top_name)) return &default_;
  return top_name == kClickHouseDisk ? &clickhouse_ : nullptr;
}

void PolicySet::observe_open(Node& node, ThreadId thread) {
  // Embedded ClickHouse takes a failed read of a wide part's column for an absent column, so a
  // query would return default values, and a merge would store them.
  if (is_wide_column(node)) node.retries_failed_reads = true;
  if (Policy* policy = find_policy(node)) policy->observe_open(node, thread);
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
