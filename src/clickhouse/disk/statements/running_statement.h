#pragma once

#include <functional>
#include <string>
#include "blobpool/result.h"
#include "blobpool/task.h"
#include "filesystem/types.h"

namespace blobpool::clickhouse {

/// Runs a query on the ClickHouse that uses the mount. It can be empty.
using QueryRunner = std::function<Task<Result<std::string>>(std::string)>;
/// A statement waits for the answer, and holds its table's parts lock.
inline constexpr std::chrono::seconds kQueryRunnerTimeout{2};

/// The statements that stage parts as `tmp_replace_from_*`.
enum class CopyCommand : std::uint8_t { unknown, attach_partition, replace_partition };

/// Asks ClickHouse which of them `thread` is running.
Task<CopyCommand> fetch_copy_command(const QueryRunner& run_query, filesystem::ThreadId thread);

}  // namespace blobpool::clickhouse
