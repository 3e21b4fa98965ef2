// What the program adds to tcmalloc, which replaces glibc's malloc in it. The libraries use the
// allocator of the program that embeds them.
#include <gperftools/malloc_extension.h>
#include <malloc.h>

/// Called by release_free_memory(). tcmalloc does not replace it.
extern "C" int malloc_trim(std::size_t /*pad*/) noexcept {
  MallocExtension::instance()->ReleaseFreeMemory();
  return 1;
}
