#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/log.h"

namespace blobpool {

/// The tables of one source that a member follows. Empty at first.
class TableFilter {
 public:
  /// Adds the tables that match a shell glob.
  void add_pattern(const std::string& pattern);
  /// Adds the tables of `other` that `handover` covers.
  void add_intersection(const TableFilter& other, const Handover& handover);

  [[nodiscard]] bool is_empty() const { return clauses_by_prefix_.empty(); }
  [[nodiscard]] bool matches_table(const std::string& table) const;
  /// May be true although no table whose name starts with `prefix` matches.
  [[nodiscard]] bool may_match_prefix(std::string_view prefix) const;
  [[nodiscard]] bool matches_all_tables() const;
  [[nodiscard]] std::uint64_t get_checksum() const;

  bool operator==(const TableFilter& other) const {
    return clauses_by_prefix_ == other.clauses_by_prefix_;
  }

 private:
  /// The tables that match all of `patterns`, and whose name checksums are not excluded.
  struct Clause {
    /// Without "*".
    std::set<std::string> patterns;
    std::set<std::uint64_t> excluded_tables;

    void require_pattern(const std::string& pattern);
    /// Every matching table starts with it.
    [[nodiscard]] std::string get_literal_prefix() const;
    [[nodiscard]] bool matches_table(const std::string& table) const;
    /// May be true although no table matches.
    [[nodiscard]] bool is_satisfiable() const;
    /// May be false although every table of `other` matches.
    [[nodiscard]] bool includes_clause(const Clause& other) const;
    friend auto operator<=>(const Clause&, const Clause&) = default;
  };

  /// Omits redundant clauses, because a changed filter costs a resynchronization.
  void add_clause(Clause clause);
  [[nodiscard]] std::set<Clause> list_clauses() const;

  /// No set is empty. A table is compared only with the clauses whose prefix it has.
  std::map<std::string, std::set<Clause>, std::less<>> clauses_by_prefix_;
  /// Includes the size of every key above.
  std::set<std::size_t> prefix_sizes_;
  /// Each clause is one pattern without exclusions, so none includes another.
  bool has_only_plain_clauses_ = true;
};

/// By member name.
using SourceFilters = std::map<std::string, TableFilter>;

}  // namespace blobpool
