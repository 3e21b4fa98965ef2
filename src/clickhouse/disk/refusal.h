#pragma once

#include <string>
#include <vector>

#include "base/log.h"
#include "blobpool/time.h"
#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

struct Refusal {
  int error_number = 0;
  std::string reason;
};

/// Logs `refusal`, and keeps it among the process's latest ones. Thread-safe.
void record_refusal(Refusal refusal);
/// Returns those since `start_time`, on the clock of get_boot_time(), newest first. Thread-safe.
std::vector<Refusal> list_refusals(TimePoint start_time);

/// Records `reason`, because ClickHouse shows its client only `error_number`, and fails.
template <typename... Arguments>
FileStatus refuse_write(int error_number, fmt::format_string<Arguments...> reason,
                        Arguments&&... arguments) {
  record_refusal({error_number, fmt::format(reason, std::forward<Arguments>(arguments)...)});
  return make_errno(error_number);
}

}  // namespace blobpool::clickhouse
