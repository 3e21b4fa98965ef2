#pragma once

#include <cstdint>

namespace blobpool::server {

/// Keeps freed memory from taking the process past its memory limit. A burst of connections leaves
/// free pages between long-lived objects, which malloc never returns by itself.
class HeapTrimmer {
 public:
  /// Also bounds the process's idle buffers.
  explicit HeapTrimmer(std::uint64_t memory_limit);

  /// Call it several times a second.
  void trim_near_limit() const;

 private:
  std::uint64_t min_trimmed_size_;
};

/// Unmaps the pages of code and constants that the start has touched. Those that are used again
/// return from the page cache, so it lowers the resident size by about 6 MiB.
void release_startup_pages();

}  // namespace blobpool::server
