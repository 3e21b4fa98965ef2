#pragma once

#include <cstddef>

namespace blobpool {

/// Raises the process's soft limit on file descriptors to its hard limit, and returns the result.
std::size_t raise_open_file_limit();

}  // namespace blobpool
