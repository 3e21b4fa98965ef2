#pragma once

#include "base/log.h"
#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// Logs `reason`, because ClickHouse shows its client only `error_number`, and fails.
template <typename... Arguments>
FileStatus refuse_write(int error_number, fmt::format_string<Arguments...> reason,
                        Arguments&&... arguments) {
  log_event(LogLevel::error, "clickhouse_write_refused", "{}",
            fmt::format(reason, std::forward<Arguments>(arguments)...));
  return make_errno(error_number);
}

}  // namespace blobpool::clickhouse
