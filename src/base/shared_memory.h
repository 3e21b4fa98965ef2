#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "blobpool/bytes.h"

namespace blobpool {

/// Returns a sparse file in memory, which lasts until the last process closes it.
Result<FileDescriptor> create_memory_file(const char* name, std::uint64_t size);
/// `range` begins at a page boundary. Throws std::bad_alloc.
std::shared_ptr<char> map_memory_file(int file, ByteRange range);
/// Frees the pages of `range`, which then reads as zeros.
void clear_memory_file(int file, ByteRange range);

}  // namespace blobpool
