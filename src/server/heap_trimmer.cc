#include "server/heap_trimmer.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <span>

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

int release_read_only_segments(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  const std::uintptr_t page_mask = ::getpagesize() - 1;
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    // A partial page can also belong to a writable segment.
    const std::uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t start = (address + page_mask) & ~page_mask;
    const std::uintptr_t end = (address + segment.p_filesz) & ~page_mask;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (start < end) ::madvise(reinterpret_cast<void*>(start), end - start, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_startup_pages() { ::dl_iterate_phdr(release_read_only_segments, nullptr); }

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
