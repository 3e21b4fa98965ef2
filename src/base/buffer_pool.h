#pragma once

#include <cstddef>
#include <memory>

namespace blobpool {

/// Returns `size` uninitialized bytes. Thread-safe.
///
/// Large buffers come from one pool for the whole process. They are allocated and freed by
/// different threads, and malloc would both fault their pages in again for each use and retain the
/// peak of every thread's arena (journal/ingest-cpu.md).
std::shared_ptr<char> allocate_buffer(std::size_t size);

/// Sets how much memory the pool keeps in unused buffers.
void set_max_idle_buffer_bytes(std::size_t byte_count);

/// Returns the pool's idle buffers and malloc's free pages to the operating system. It can take
/// tens of milliseconds, so call it on a worker, and only after a large job.
void release_free_memory();

}  // namespace blobpool
