// The program's malloc: mimalloc for small blocks, which threads free for each other without a
// lock, and glibc for large ones, whose pages it returns sooner (journal/allocator.md). The
// libraries use the allocator of the program that embeds them.

#include <dlfcn.h>
#include <malloc.h>
#include <mimalloc.h>

#include <cstddef>
#include <cstdlib>

#include "blobpool/bytes.h"

namespace {

// Includes the receive buffer of a small part.
constexpr std::size_t kMaxSmallSize = 64 * blobpool::kKiB;

// Huge pages would add 30 MiB to a reader. mimalloc reads its options before main() begins.
void disable_huge_pages() { mi_option_set_default(mi_option_allow_thp, 0); }
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kPreinitFunction = &disable_huge_pages;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-*)
extern "C" {

void* __libc_malloc(std::size_t size);
void* __libc_calloc(std::size_t count, std::size_t size);
void* __libc_memalign(std::size_t alignment, std::size_t size);
void* __libc_realloc(void* block, std::size_t size);
void __libc_free(void* block);

void* malloc(std::size_t size) noexcept {
  return size <= kMaxSmallSize ? mi_malloc(size) : __libc_malloc(size);
}

// Both allocators detect an overflow of the product.
void* calloc(std::size_t count, std::size_t size) noexcept {
  return count * size <= kMaxSmallSize ? mi_calloc(count, size) : __libc_calloc(count, size);
}

// Asio allocates coroutine frames with it.
void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  if (alignment <= alignof(std::max_align_t) && size >= alignment) return malloc(size);
  return size <= kMaxSmallSize ? mi_aligned_alloc(alignment, size)
                               : __libc_memalign(alignment, size);
}

void* realloc(void* block, std::size_t size) noexcept {
  if (block == nullptr) return malloc(size);
  return mi_is_in_heap_region(block) ? mi_realloc(block, size) : __libc_realloc(block, size);
}

void free(void* block) noexcept {
  mi_is_in_heap_region(block) ? mi_free(block) : __libc_free(block);
}

std::size_t malloc_usable_size(void* block) noexcept {
  static const auto get_glibc_size =
      reinterpret_cast<decltype(&malloc_usable_size)>(dlsym(RTLD_NEXT, "malloc_usable_size"));
  return mi_is_in_heap_region(block) ? mi_usable_size(block) : get_glibc_size(block);
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-*)
