#pragma once

#include <cstdint>
#include <cstdio>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/time.h"

namespace blobpool::cli {

/// Writes and flushes. Throws std::system_error, which CommandLine reports, as on a full disk.
void write_output(std::FILE* file, std::string_view bytes);

/// Returns a size for people, such as "1.5 GiB".
std::string format_size(std::uint64_t byte_count);

/// Returns "1 part" or "2 parts" for the noun "part".
std::string format_count(std::uint64_t count, std::string_view noun);

/// Returns a value that the duration options accept, such as "1m30s".
std::string format_duration(Duration duration);

/// Returns `name`, or its quoted and escaped form if it has control characters.
std::string escape_name(std::string_view name);

/// Aligns the columns of `rows`, the first of which is the header. Cells are escaped.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

/// The line that reports a void snapshot, whose name is given as "member@snapshot".
std::string format_void_snapshot(std::string_view name);

}  // namespace blobpool::cli
