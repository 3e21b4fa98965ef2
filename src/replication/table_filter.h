#pragma once

#include <fnmatch.h>

#include <algorithm>
#include <set>
#include <string>

#include "base/hashing.h"
#include "format/log.h"

namespace blobpool {

/// The tables of one source that a member follows.
struct TableFilter {
  /// Shell globs.
  std::set<std::string> patterns;

  [[nodiscard]] bool matches_table(const std::string& table) const {
    return !is_hidden_table(table) &&
           std::ranges::any_of(patterns, [&](const std::string& pattern) {
             return pattern == "*" || fnmatch(pattern.c_str(), table.c_str(), 0) == 0;
           });
  }

  [[nodiscard]] std::uint64_t get_checksum() const {
    std::uint64_t checksum = 0;
    for (const std::string& pattern : patterns) checksum = compute_checksum(pattern, checksum);
    return checksum;
  }

  friend bool operator==(const TableFilter&, const TableFilter&) = default;
};

}  // namespace blobpool
