#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::clickhouse {

/// The enabled system logs that name no disk, and would therefore be stored on the pool's.
struct SystemLogs {
  /// Those that can be given a `storage_policy` element.
  std::vector<std::string> configurable;
  /// Those that have, or may have, an `engine` element. ClickHouse does not start with both.
  std::vector<std::string> custom;
};

/// Reads ClickHouse's `config.xml` at `path`, and the files that ClickHouse merges into it, except
/// `blobpool.xml`.
Result<SystemLogs> read_system_logs(const std::filesystem::path& path);

}  // namespace blobpool::clickhouse
