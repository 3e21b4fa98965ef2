#pragma once

#include <cstdint>
#include <cstdio>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace blobpool::cli {

/// Writes and flushes. Throws std::system_error, which CommandLine reports, as on a full disk.
void write_output(std::FILE* file, std::string_view bytes);

/// Returns `name`, or its quoted and escaped form if it has control characters.
std::string escape_name(std::string_view name);

/// Aligns the columns of `rows`, the first of which is the header. Cells are escaped.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

/// The line that reports a void snapshot, whose name is given as "member@snapshot".
std::string format_void_snapshot(std::string_view name);

}  // namespace blobpool::cli
