#include "clickhouse/agent/merge_stops.h"

#include <gtest/gtest.h>

namespace blobpool::clickhouse {
namespace {

constexpr MergeStops kNoStop;
constexpr MergeStops kMergeStop{.has_merge_stop = true};
constexpr MergeStops kTtlStop{.has_ttl_stop = true};

/// Returns the stops of d.t after `statements`, whose current database is d.
MergeStops compute_stops(std::initializer_list<std::string_view> statements) {
  MergeStopHistory history;
  for (const std::string_view statement : statements) history.apply_statement(statement, "d");
  return history.get_stops({"d", "t"});
}

TEST(MergeStopHistoryTest, EachKindOfStopEndsAtItsOwnStart) {
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES t", "SYSTEM START TTL MERGES d.t"}), kMergeStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP TTL MERGES `d`.`t`", "SYSTEM START MERGES t"}), kTtlStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES t", "SYSTEM START MERGES d.t"}), kNoStop);
}

TEST(MergeStopHistoryTest, StatementWithoutATableCoversEveryTable) {
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES", "SYSTEM START MERGES u"}), kMergeStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES", "SYSTEM START MERGES t"}), kNoStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES t", "SYSTEM START MERGES"}), kNoStop);
}

TEST(MergeStopHistoryTest, OtherStatementsStopNothing) {
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES other.t", "SYSTEM STOP MERGES ON VOLUME d.t",
                           "SYSTEM STOP MOVES t", "SYSTEM", ""}),
            kNoStop);
}

TEST(MergeStopHistoryTest, StopMovesWithItsTable) {
  EXPECT_EQ(compute_stops({"SYSTEM STOP TTL MERGES u", "RENAME TABLE u TO t"}), kTtlStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP TTL MERGES u", "EXCHANGE TABLES t AND u"}), kTtlStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP TTL MERGES t", "EXCHANGE TABLES t AND u"}), kNoStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP TTL MERGES e.t", "RENAME DATABASE e TO d"}), kTtlStop);
}

TEST(MergeStopHistoryTest, NewInstanceHasNoStop) {
  for (const char* statement : {"DROP TABLE IF EXISTS u, d.t SYNC", "DETACH TABLE t",
                                "CREATE OR REPLACE TABLE t AS u", "DROP DATABASE d"}) {
    EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES t", statement}), kNoStop) << statement;
  }
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES", "CREATE TABLE t AS u"}), kNoStop);
  EXPECT_EQ(compute_stops({"SYSTEM STOP MERGES t", "CREATE TABLE IF NOT EXISTS t AS u",
                           "CREATE TABLE u AS t"}),
            kMergeStop);
}

}  // namespace
}  // namespace blobpool::clickhouse
