#include "replication/follow/table_filter.h"

#include <gtest/gtest.h>

#include <ranges>

namespace blobpool {
namespace {

TEST(TableFilterTest, MatchesTheUnionOfItsPatternsInAnyOrder) {
  const std::vector<std::string> names{"*",  "a",     "ab", "a*",   "a?", "ab*",
                                       "*b", "[ab]b", "a[", "a\\*", "b"};
  for (const auto& [first, second] : std::views::cartesian_product(names, names)) {
    TableFilter filter;
    TableFilter reversed;
    for (const std::string& pattern : {first, second}) filter.add_pattern(pattern);
    for (const std::string& pattern : {second, first}) reversed.add_pattern(pattern);
    EXPECT_EQ(filter.get_checksum(), reversed.get_checksum());
    for (const std::string& table : names) {
      EXPECT_EQ(filter.matches_table(table),
                matches_table_pattern(first, table) || matches_table_pattern(second, table))
          << "patterns=" << first << "," << second << " table=" << table;
    }
  }
}

}  // namespace
}  // namespace blobpool
