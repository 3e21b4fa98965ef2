#pragma once

#include <cstdint>

namespace blobpool {

/// The division of a memory limit among the budgets of a process, in bytes. Each module subdivides
/// its own.
struct MemoryShares {
  /// A mount takes most of the share of HTTP clients, because it replaces them.
  explicit MemoryShares(std::uint64_t memory_limit, bool has_mount = false);

  std::uint64_t blobs;
  std::uint64_t ref_cache;
  std::uint64_t mount;
  std::uint64_t http_clients;
};

/// Returns the limit for MemoryShares that leaves, of `process_limit`, enough for the program and
/// its connections.
std::uint64_t get_budgeted_memory(std::uint64_t process_limit);

}  // namespace blobpool
