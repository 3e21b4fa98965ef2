#include "replication/follow/table_filter.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"
#include "format/private_table.h"
#include "format/table_patterns.h"

namespace blobpool {

void TableFilter::add_pattern(const std::string& pattern) {
  BLOBPOOL_ASSERT(tables_.empty() && new_tables_.empty());
  if (pattern == "*") *this = {};
  if (matches_all_tables() || !patterns_.insert(pattern).second) return;
  patterns_by_prefix_.emplace(get_literal_prefix(pattern), pattern);
  prefix_sizes_.insert(get_literal_prefix(pattern).size());
}

void TableFilter::add_table(const std::string& table) {
  if (!matches_pattern(table)) tables_.insert(table);
}

void TableFilter::add_new_table(const std::string& table) {
  if (!matches_pattern(table)) new_tables_.insert(table);
}

void TableFilter::add_dependency(std::uint64_t value) { dependencies_.insert(value); }

bool TableFilter::matches_pattern(const std::string& table) const {
  return std::ranges::any_of(prefix_sizes_, [&](std::size_t size) {
    const auto [begin, end] =
        patterns_by_prefix_.equal_range(std::string_view(table).substr(0, size));
    return std::any_of(
        begin, end, [&](const auto& entry) { return matches_table_pattern(entry.second, table); });
  });
}

bool TableFilter::matches_table(const std::string& table) const {
  return !is_hidden_table(table) && table != kSpillTable &&
         (matches_pattern(table) || tables_.contains(table) || new_tables_.contains(table));
}

bool TableFilter::may_match_prefix(std::string_view prefix) const {
  const auto has_prefix = [&](const std::set<std::string>& tables) {
    const auto table = tables.lower_bound(std::string(prefix));
    return table != tables.end() && table->starts_with(prefix);
  };
  return has_prefix(tables_) || has_prefix(new_tables_) ||
         std::ranges::any_of(patterns_, [&](const std::string& pattern) {
           return may_pattern_match_prefix(pattern, prefix);
         });
}

// Stored cursors hold this value.
std::uint64_t TableFilter::get_checksum() const {
  std::uint64_t checksum = 0;
  for (const std::string& pattern : patterns_) checksum = compute_checksum(pattern, checksum);
  for (const std::string& table : tables_) checksum = compute_checksum(table, ~checksum);
  for (const std::uint64_t value : dependencies_)
    checksum = compute_checksum(std::to_string(value), checksum + 1);
  return checksum;
}

}  // namespace blobpool
