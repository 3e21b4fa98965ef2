#include "replication/follow/table_filter.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/hashing.h"

namespace blobpool {

void TableFilter::Clause::require_pattern(const std::string& pattern) {
  if (pattern != "*") patterns.insert(pattern);
}

bool TableFilter::Clause::includes_clause(const Clause& other) const {
  return std::ranges::includes(other.patterns, patterns) &&
         std::ranges::includes(other.excluded_tables, excluded_tables);
}

void TableFilter::add_pattern(const std::string& pattern) {
  Clause clause;
  clause.require_pattern(pattern);
  add_clause(std::move(clause));
}

void TableFilter::add_intersection(const TableFilter& other, const Handover& handover) {
  for (Clause clause : other.clauses_) {
    clause.require_pattern(handover.table_pattern);
    clause.excluded_tables.insert(handover.excluded_tables.begin(), handover.excluded_tables.end());
    add_clause(std::move(clause));
  }
}

void TableFilter::add_clause(Clause clause) {
  const auto includes_new = [&](const Clause& other) { return other.includes_clause(clause); };
  if (std::ranges::any_of(clauses_, includes_new)) return;
  std::erase_if(clauses_, [&](const Clause& other) { return clause.includes_clause(other); });
  clauses_.insert(std::move(clause));
}

bool TableFilter::matches_table(const std::string& table) const {
  const auto matches_pattern = [&](const std::string& pattern) {
    return matches_table_pattern(pattern, table);
  };
  return !is_hidden_table(table) && std::ranges::any_of(clauses_, [&](const Clause& clause) {
    return std::ranges::all_of(clause.patterns, matches_pattern) &&
           !clause.excluded_tables.contains(compute_checksum(table));
  });
}

// Stored cursors hold this value. For plain follow rules it is the chain of the sorted patterns.
std::uint64_t TableFilter::get_checksum() const {
  std::uint64_t checksum = 0;
  for (const Clause& clause : clauses_) {
    const std::string separator(1, '\0');
    std::string text = clause.patterns.empty() ? "*" : absl::StrJoin(clause.patterns, separator);
    if (!clause.excluded_tables.empty()) {
      text += separator + separator + absl::StrJoin(clause.excluded_tables, separator);
    }
    checksum = compute_checksum(text, checksum);
  }
  return checksum;
}

}  // namespace blobpool
