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
constexpr std::uint64_t kHeadroom = 224 * kMiB;
// Of the memory limit less the headroom.
constexpr std::uint64_t kIdleBufferDivisor = 4;
constexpr std::uint64_t kMinIdleBufferBytes = 8 * kMiB;
// Lowers that minimum for a memory limit below 128 MiB.
constexpr std::uint64_t kSmallLimitIdleBufferDivisor = 16;

std::uint64_t subtract_headroom(std::uint64_t memory_limit) {
  return memory_limit - std::min(memory_limit, kHeadroom);
}

std::uint64_t read_resident_size() {
  std::uint64_t mapped_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

}  // namespace

HeapTrimmer::HeapTrimmer(std::uint64_t memory_limit)
    : min_trimmed_size_(std::max(memory_limit / 2, subtract_headroom(memory_limit))) {
  set_max_idle_buffer_bytes(
      std::max(std::min(kMinIdleBufferBytes, memory_limit / kSmallLimitIdleBufferDivisor),
               subtract_headroom(memory_limit) / kIdleBufferDivisor));
}

void HeapTrimmer::trim_near_limit() const {
  if (read_resident_size() >= min_trimmed_size_) ::malloc_trim(0);
}

}  // namespace blobpool::server
