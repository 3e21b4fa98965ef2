#include "sql_endpoint/table_coverage.h"

#include <gtest/gtest.h>

namespace blobpool::sql_endpoint {
namespace {

using Rules = std::vector<FollowRule>;

TableSet make_own_set(const Rules& rules, bool is_writer = false) {
  const std::vector<std::string> names{"own", "w0", "w1", "other"};
  return make_table_set("own", is_writer, rules, names);
}

TEST(TableCoverageTest, PeerMustBeOrFollowEachSource) {
  const TableSet tables = make_own_set({{"w*"}});
  EXPECT_FALSE(covers_tables("w0", {}, tables));
  EXPECT_FALSE(covers_tables("other", Rules{{"w0"}}, tables));
  EXPECT_TRUE(covers_tables("w0", Rules{{"w1"}}, tables));
  EXPECT_TRUE(covers_tables("other", Rules{{"w?"}}, tables));
  EXPECT_TRUE(covers_tables("other", Rules{{"own"}}, tables));
}

TEST(TableCoverageTest, TablePatternMustBeAsWide) {
  const TableSet tables = make_own_set({{"w0", "a.*"}});
  EXPECT_TRUE(covers_tables("other", Rules{{"w0", "a.*"}}, tables));
  EXPECT_TRUE(covers_tables("other", Rules{{"w0"}}, tables));
  EXPECT_FALSE(covers_tables("other", Rules{{"w0", "a.b*"}, {"own", "a.b*"}}, tables));
}

TEST(TableCoverageTest, OwnTablesCountOnlyForAWriter) {
  EXPECT_TRUE(covers_tables("w0", {}, make_own_set({{"w0"}})));
  EXPECT_FALSE(covers_tables("w0", {}, make_own_set({{"w0"}}, /*is_writer=*/true)));
}

}  // namespace
}  // namespace blobpool::sql_endpoint
