#include "server/heap_trimmer.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/buffer_pool.h"
#include "blobpool/bytes.h"

namespace blobpool::server {
namespace {

// Above what the heap can grow between two calls.
constexpr std::uint64_t kHeadroom = 192 * kMiB;
constexpr std::uint64_t kMinGrowth = 8 * kMiB;
// Of the memory limit less the headroom.
constexpr std::uint64_t kIdleBufferDivisor = 4;

std::uint64_t read_resident_size() {
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

}  // namespace

HeapTrimmer::HeapTrimmer(std::uint64_t memory_limit)
    : min_trimmed_size_(
          std::max(memory_limit / 4, memory_limit - std::min(memory_limit, kHeadroom))) {
  set_max_idle_buffer_bytes(min_trimmed_size_ / kIdleBufferDivisor);
}

void HeapTrimmer::trim_near_limit() {
  const std::uint64_t size = read_resident_size();
  trimmed_size_ = std::min(trimmed_size_, size);
  if (size < std::max(min_trimmed_size_, trimmed_size_ + kMinGrowth)) return;
  ::malloc_trim(0);
  trimmed_size_ = read_resident_size();
}

}  // namespace blobpool::server
