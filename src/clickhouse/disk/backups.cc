#include "clickhouse/disk/backups.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "clickhouse/disk/refusal.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kLockSuffix = ".lock";
// A longer number is a user's name, such as a date, and can be shared by several statements.
constexpr std::size_t kMaxCounterDigitCount = 5;

/// Returns the directory `shadow/N` that is `directory` or contains it, or nullptr.
Node* find_numbered_backup(const Node& directory) {
  const Node* backup = &directory;
  while (backup->parent != nullptr && backup->parent->name != "shadow") backup = backup->parent;
  const bool is_numbered = backup->parent != nullptr && backup->get_path().size() == 3 &&
                           backup->name.size() <= kMaxCounterDigitCount &&
                           std::ranges::all_of(backup->name, absl::ascii_isdigit);
  return is_numbered ? backup->parent->find_child(backup->name) : nullptr;
}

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

FileStatus NumberedBackups::check_new_entry(const Node& directory, ThreadId thread) {
  Node* backup = find_numbered_backup(directory);
  if (backup == nullptr) return {};
  const ProcessId process = find_process_(thread);
  const auto entry = processes_.find(backup->name);
  if (entry != processes_.end() && entry->second == process) return {};
  bool has_part = false;
  backup->visit_subtree([&](const Node& node) {
    has_part = has_part || node.role == DirectoryRole::part;
    return !has_part;
  });
  if (has_part) {
    return refuse_write(EPERM,
                        "the FREEZE into path=shadow/{} is refused: an earlier backup has that "
                        "number; repeat the statement, or give it another name",
                        backup->name);
  }
  processes_[backup->name] = process;
  return {};
}

}  // namespace blobpool::clickhouse
