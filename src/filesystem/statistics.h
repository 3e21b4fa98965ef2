#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "blobpool/time.h"

namespace blobpool::filesystem {

/// A table that the engine must load before it may change it.
struct UnloadedTable {
  std::string id;
  bool has_refused_write = false;
};

struct FileSystemStatistics {
  std::uint64_t node_count = 0;
  std::uint64_t open_node_count = 0;
  std::vector<UnloadedTable> unloaded_tables;
  /// Refs that have no valid path, or whose path another ref has.
  std::uint64_t hidden_ref_count = 0;
  /// Written bytes that are not committed yet.
  std::uint64_t staged_memory_bytes = 0;
  std::uint64_t staged_disk_bytes = 0;
  std::uint64_t journal_bytes = 0;
  Duration journal_time{};
  std::uint64_t committed_transaction_count = 0;
  std::uint64_t pending_transaction_count = 0;
  /// The age of the oldest pending transaction.
  Duration commit_lag{};
  /// Calls that failed with EAGAIN because of an outage.
  std::uint64_t refused_call_count = 0;
};

}  // namespace blobpool::filesystem
