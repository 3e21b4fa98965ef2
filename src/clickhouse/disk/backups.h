#pragma once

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

}  // namespace blobpool::clickhouse
