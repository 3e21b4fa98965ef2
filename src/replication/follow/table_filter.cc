#include "replication/follow/table_filter.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "base/hashing.h"

namespace blobpool {
namespace {

/// Returns `pattern` without its escapes, or nullopt if it has a wildcard.
std::optional<std::string> parse_literal(std::string_view pattern) {
  std::string literal;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (std::string_view("*?[").contains(pattern[index])) return std::nullopt;
    if (pattern[index] == '\\' && index + 1 < pattern.size()) ++index;
    literal += pattern[index];
  }
  return literal;
}

}  // namespace

void TableFilter::Clause::require_pattern(const std::string& pattern) {
  if (pattern != "*") patterns.insert(pattern);
}

std::string TableFilter::Clause::get_literal_prefix() const {
  if (patterns.empty()) return {};
  return patterns.begin()->substr(0, patterns.begin()->find_first_of("*?[\\"));
}

bool TableFilter::Clause::matches_table(const std::string& table) const {
  const auto matches_pattern = [&](const std::string& pattern) {
    return matches_table_pattern(pattern, table);
  };
  return std::ranges::all_of(patterns, matches_pattern) &&
         !excluded_tables.contains(compute_checksum(table));
}

bool TableFilter::Clause::is_satisfiable() const {
  std::string longest_prefix;
  for (const std::string& pattern : patterns) {
    // A pattern also matches its own text.
    if (const auto literal = parse_literal(pattern))
      return matches_table(*literal) || matches_table(pattern);
    std::string prefix = Clause{.patterns = {pattern}}.get_literal_prefix();
    if (prefix.size() > longest_prefix.size()) std::swap(prefix, longest_prefix);
    if (!longest_prefix.starts_with(prefix)) return false;
  }
  return true;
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
  for (Clause clause : other.list_clauses()) {
    clause.require_pattern(handover.table_pattern);
    clause.excluded_tables.insert(handover.excluded_tables.begin(), handover.excluded_tables.end());
    if (clause.is_satisfiable()) add_clause(std::move(clause));
  }
}

void TableFilter::add_clause(Clause clause) {
  has_only_plain_clauses_ =
      has_only_plain_clauses_ && clause.patterns.size() == 1 && clause.excluded_tables.empty();
  if (!has_only_plain_clauses_) {
    const auto includes_new = [&](const Clause& other) { return other.includes_clause(clause); };
    if (std::ranges::any_of(clauses_by_prefix_ | std::views::values | std::views::join,
                            includes_new))
      return;
    for (std::set<Clause>& clauses : clauses_by_prefix_ | std::views::values) {
      std::erase_if(clauses, [&](const Clause& other) { return clause.includes_clause(other); });
    }
    std::erase_if(clauses_by_prefix_, [](const auto& entry) { return entry.second.empty(); });
  }
  const std::string prefix = clause.get_literal_prefix();
  prefix_sizes_.insert(prefix.size());
  clauses_by_prefix_[prefix].insert(std::move(clause));
}

std::set<TableFilter::Clause> TableFilter::list_clauses() const {
  return {std::from_range, clauses_by_prefix_ | std::views::values | std::views::join};
}

bool TableFilter::matches_table(const std::string& table) const {
  const auto matches_clause = [&](const Clause& clause) { return clause.matches_table(table); };
  return !is_hidden_table(table) && std::ranges::any_of(prefix_sizes_, [&](std::size_t size) {
    const auto entry = clauses_by_prefix_.find(std::string_view(table).substr(0, size));
    return entry != clauses_by_prefix_.end() && std::ranges::any_of(entry->second, matches_clause);
  });
}

bool TableFilter::may_match_prefix(std::string_view prefix) const {
  const auto allows_prefix = [&](const std::string& pattern) {
    const std::string literal = Clause{.patterns = {pattern}}.get_literal_prefix();
    return literal.starts_with(prefix) || (literal != pattern && prefix.starts_with(literal));
  };
  return std::ranges::any_of(
      clauses_by_prefix_ | std::views::values | std::views::join,
      [&](const Clause& clause) { return std::ranges::all_of(clause.patterns, allows_prefix); });
}

bool TableFilter::matches_all_tables() const {
  const auto entry = clauses_by_prefix_.find("");
  return entry != clauses_by_prefix_.end() && entry->second.contains(Clause());
}

// Stored cursors hold this value. For plain follow rules it is the chain of the sorted patterns.
std::uint64_t TableFilter::get_checksum() const {
  std::uint64_t checksum = 0;
  for (const Clause& clause : list_clauses()) {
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
