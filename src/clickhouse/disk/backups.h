#pragma once

#include <map>

#include "clickhouse/disk/disk_layout.h"

// BACKUP TO Disk(...) first creates a lock file: `.lock` in the backup's directory, or NAME.lock
// beside an archive. Its last call removes that file, and so commits the backup.

namespace blobpool::clickhouse {

/// Whether `path` is in the directory of a running BACKUP. The names there are those of databases
/// and tables, so they can resemble staging names.
bool is_in_running_backup(const Tree& tree, const Path& path);

/// Call it before the entry `name` of `directory` is created. If that is the lock file of a backup,
/// gives the backup's files refs of their own, or logs the cause and fails if they cannot have any.
FileStatus prepare_backup(Tree& tree, const DiskLayout& layout, const Node& directory,
                          std::string_view name);

/// FREEZE without a name writes `shadow/N`, and counts N on ClickHouse's local disk. After the loss
/// of that disk, it would add its parts to an earlier backup.
class NumberedBackups {
 public:
  explicit NumberedBackups(filesystem::ProcessFinder find_process) : find_process_(find_process) {}

  /// Fails if `directory` is in a numbered backup with parts, which the process of `thread` has not
  /// begun.
  FileStatus check_new_entry(const Node& directory, ThreadId thread);

 private:
  filesystem::ProcessFinder find_process_;
  /// By name, the process that has begun each backup.
  std::map<std::string, ProcessId> processes_;
};

}  // namespace blobpool::clickhouse
