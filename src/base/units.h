#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "blobpool/time.h"

namespace blobpool {

/// Returns a human-readable size, such as "1.5 GiB".
std::string format_size(std::uint64_t byte_count);

/// Returns "1 part" or "2 parts" for the noun "part".
std::string format_count(std::uint64_t count, std::string_view noun);

/// Returns a value that the duration options accept, such as "1m30s".
std::string format_duration(Duration duration);

}  // namespace blobpool
