#include "base/buffer_pool.h"

#include <absl/base/no_destructor.h>
#include <absl/container/flat_hash_map.h>
#include <malloc.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <deque>
#include <mutex>
#include <new>
#include <span>
#include <vector>

#include "blobpool/bytes.h"

namespace blobpool {
namespace {

// Covers the receive buffers of uploads and the extents of reads.
constexpr std::size_t kMinPooledSize = 64 * kKiB;
constexpr std::size_t kMaxPooledSize = 8 * kMiB;
// A writer's buffers fluctuate by about this much with the default memory limit.
constexpr std::size_t kDefaultMaxIdleBytes = 512 * kMiB;
// Sizes are rounded up by at most an eighth.
constexpr std::size_t kSizeClassesPerDoubling = 8;
// Address space is mapped in regions of this size, and never unmapped. mmap and munmap wait for
// every page fault inside a system call, which takes seconds while a backlog is being received.
constexpr std::size_t kRegionSize = kGiB;

class BufferPool {
 public:
  std::span<char> acquire_buffer(std::size_t size) {
    const std::size_t step =
        std::max<std::size_t>(std::bit_floor(size) / kSizeClassesPerDoubling, ::getpagesize());
    const std::size_t capacity = (size + step - 1) / step * step;
    const std::scoped_lock lock(mutex_);
    const auto entry = std::ranges::find(idle_buffers_, capacity, std::ranges::size);
    if (entry == idle_buffers_.end()) return {take_address_range(capacity), capacity};
    const std::span<char> buffer = *entry;
    idle_buffers_.erase(entry);
    idle_bytes_ -= capacity;
    return buffer;
  }

  void release_buffer(std::span<char> buffer) {
    {
      const std::scoped_lock lock(mutex_);
      idle_buffers_.push_front(buffer);
      idle_bytes_ += buffer.size();
    }
    evict_buffers(max_idle_bytes_);
  }

  void set_max_idle_bytes(std::size_t byte_count) { max_idle_bytes_ = byte_count; }

  void evict_buffers(std::size_t max_idle_bytes) {
    std::vector<std::span<char>> evicted;
    {
      const std::scoped_lock lock(mutex_);
      for (; idle_bytes_ > max_idle_bytes; idle_buffers_.pop_back()) {
        idle_bytes_ -= evicted.emplace_back(idle_buffers_.back()).size();
      }
    }
    for (const std::span<char> oldest : evicted) {
      ::madvise(oldest.data(), oldest.size(), MADV_DONTNEED);
      const std::scoped_lock lock(mutex_);
      free_addresses_by_size_[oldest.size()].push_back(oldest.data());
    }
  }

 private:
  /// Requires `mutex_`.
  char* take_address_range(std::size_t size) {
    if (std::vector<char*>& addresses = free_addresses_by_size_[size]; !addresses.empty()) {
      char* address = addresses.back();
      addresses.pop_back();
      return address;
    }
    if (unused_region_.size() < size) {
      void* address = ::mmap(nullptr, kRegionSize, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      if (address == MAP_FAILED) throw std::bad_alloc();
      unused_region_ = {static_cast<char*>(address), kRegionSize};
    }
    return std::exchange(unused_region_, unused_region_.subspan(size)).data();
  }

  std::mutex mutex_;
  /// Newest first: those are the most likely to be in the CPU cache.
  std::deque<std::span<char>> idle_buffers_;
  std::size_t idle_bytes_ = 0;
  /// Of evicted buffers, which have no pages.
  absl::flat_hash_map<std::size_t, std::vector<char*>> free_addresses_by_size_;
  std::span<char> unused_region_;
  std::atomic<std::size_t> max_idle_bytes_ = kDefaultMaxIdleBytes;
};

BufferPool& get_pool() {
  // Never destroyed, because a static object may own a buffer.
  static absl::NoDestructor<BufferPool> pool;
  return *pool;
}

}  // namespace

std::shared_ptr<char> allocate_buffer(std::size_t size) {
  if (size < kMinPooledSize || size > kMaxPooledSize) {
    auto storage = std::make_shared_for_overwrite<char[]>(size);
    return {storage, storage.get()};
  }
  const std::span<char> buffer = get_pool().acquire_buffer(size);
  ASAN_POISON_MEMORY_REGION(buffer.data(), buffer.size());
  ASAN_UNPOISON_MEMORY_REGION(buffer.data(), size);
  return {buffer.data(), [buffer](char* /*data*/) {
            ASAN_POISON_MEMORY_REGION(buffer.data(), buffer.size());
            get_pool().release_buffer(buffer);
          }};
}

void set_max_idle_buffer_bytes(std::size_t byte_count) {
  get_pool().set_max_idle_bytes(byte_count);
}

void release_free_memory() {
  get_pool().evict_buffers(0);
  malloc_trim(0);
}

}  // namespace blobpool
