#include "base/buffer_pool.h"

#include <absl/base/no_destructor.h>
#include <malloc.h>
#include <sys/mman.h>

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
constexpr std::size_t kMinPooledSize = 128 * kKiB;
constexpr std::size_t kMaxPooledSize = 8 * kMiB;
// A writer's buffers fluctuate by about this much with the default memory limit.
constexpr std::size_t kDefaultMaxIdleBytes = 512 * kMiB;
// Sizes are rounded up by at most an eighth.
constexpr std::size_t kSizeClassesPerDoubling = 8;

class BufferPool {
 public:
  std::span<char> acquire_buffer(std::size_t size) {
    const std::size_t step = std::bit_floor(size) / kSizeClassesPerDoubling;
    const std::size_t capacity = (size + step - 1) / step * step;
    if (const std::span<char> buffer = take_idle_buffer(capacity); !buffer.empty()) return buffer;
    void* address =
        ::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    return {static_cast<char*>(address), capacity};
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
    for (const std::span<char> oldest : evicted) ::munmap(oldest.data(), oldest.size());
  }

 private:
  std::span<char> take_idle_buffer(std::size_t capacity) {
    const std::scoped_lock lock(mutex_);
    const auto entry = std::ranges::find(idle_buffers_, capacity, std::ranges::size);
    if (entry == idle_buffers_.end()) return {};
    const std::span<char> buffer = *entry;
    idle_buffers_.erase(entry);
    idle_bytes_ -= capacity;
    return buffer;
  }

  std::mutex mutex_;
  /// Newest first: those are the most likely to be in the CPU cache.
  std::deque<std::span<char>> idle_buffers_;
  std::size_t idle_bytes_ = 0;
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
  return {buffer.data(), [buffer](char* /*data*/) { get_pool().release_buffer(buffer); }};
}

void set_max_idle_buffer_bytes(std::size_t byte_count) {
  get_pool().set_max_idle_bytes(byte_count);
}

void release_free_memory() {
  get_pool().evict_buffers(0);
  malloc_trim(0);
}

}  // namespace blobpool
