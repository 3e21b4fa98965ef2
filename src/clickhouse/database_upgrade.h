#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::clickhouse {

struct DatabaseUpgrade {
  std::vector<std::string> upgraded_databases;
  /// By the name of a database that is unchanged, the cause and what to do.
  std::map<std::string, std::string> errors;
};

/// Moves the tables' definitions of each database with `disk = 'default'` from `clickhouse_path`
/// to kLocalDiskName in the mount. Each database changes atomically, so it can be repeated after a
/// crash. Fails without effect while a ClickHouse runs on `clickhouse_path`.
Result<DatabaseUpgrade> upgrade_local_databases(const std::filesystem::path& mount_directory,
                                                const std::filesystem::path& clickhouse_path);

}  // namespace blobpool::clickhouse
