#pragma once

#include <string>
#include <string_view>

// Relations between the shell globs that select tables.

namespace blobpool {

/// Every matching table starts with it.
std::string_view get_literal_prefix(std::string_view pattern);
/// May be true although no name that starts with `prefix` matches.
bool may_pattern_match_prefix(std::string_view pattern, std::string_view prefix);
/// May be true although no name matches both.
bool may_patterns_overlap(const std::string& pattern, const std::string& other);
/// May be false although every name that matches `pattern` matches `wider`.
bool covers_pattern(const std::string& wider, const std::string& pattern);

}  // namespace blobpool
