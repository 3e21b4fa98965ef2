#include "clickhouse/disk/backups.h"

#include <absl/strings/str_join.h>

#include "clickhouse/disk/refusal.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kLockSuffix = ".lock";

}  // namespace

bool is_in_running_backup(const Tree& tree, const Path& path) {
  const Node* directory = &tree.get_root();
  for (const std::string_view name : std::span(path).first(path.size() - 1)) {
    directory = directory->find_child(name);
    if (directory == nullptr) break;
    if (directory->find_child(kLockSuffix) != nullptr) return true;
  }
  return false;
}

FileStatus prepare_backup(Tree& tree, const DiskLayout& layout, const Node& directory,
                          std::string_view name) {
  if (!name.ends_with(kLockSuffix)) return {};
  Path path = directory.get_path();
  Node& ref_root = tree.find_path(path)->get_ref_root();
  path.push_back(name);
  const bool is_disk_root = path.size() == 2 && name == kLockSuffix;
  if (is_disk_root || !layout.find_table(path) || layout.is_in_table_directory(directory)) {
    return refuse_write(EPERM,
                        "the BACKUP with lock_file={} is refused: that directory is for "
                        "ClickHouse's tables; use another, such as `backups`",
                        absl::StrJoin(path, "/"));
  }
  // The backup's path has the name of a part, or a staging name.
  if (!ref_root.is_plain_directory()) tree.split_part(ref_root);
  return {};
}

}  // namespace blobpool::clickhouse
