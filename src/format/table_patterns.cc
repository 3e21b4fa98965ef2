#include "format/table_patterns.h"

#include "format/handover.h"

namespace blobpool {

std::string_view get_literal_prefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

bool may_pattern_match_prefix(std::string_view pattern, std::string_view prefix) {
  const std::string_view literal = get_literal_prefix(pattern);
  return literal.starts_with(prefix) || (literal != pattern && prefix.starts_with(literal));
}

bool may_patterns_overlap(const std::string& pattern, const std::string& other) {
  if (get_literal_prefix(pattern) == pattern) return matches_table_pattern(other, pattern);
  if (get_literal_prefix(other) == other) return matches_table_pattern(pattern, other);
  return may_pattern_match_prefix(pattern, get_literal_prefix(other));
}

bool covers_pattern(const std::string& wider, const std::string& pattern) {
  if (get_literal_prefix(pattern) == pattern) return matches_table_pattern(wider, pattern);
  const std::string_view prefix = get_literal_prefix(wider);
  return wider == pattern || (wider.substr(prefix.size()) == "*" && pattern.starts_with(prefix));
}

}  // namespace blobpool
