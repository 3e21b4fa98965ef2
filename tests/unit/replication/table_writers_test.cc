#include "replication/follow/table_writers.h"

#include <gtest/gtest.h>

namespace blobpool {
namespace {

TEST(TableWritersTest, SuccessorIsLiveUntilThePoolStateRecordsItsDrop) {
  constexpr NamespaceId kOldId{1};
  const std::string own_name = "old";
  NamespaceSummary summary;
  summary.apply_transaction({.handovers = {{.term = 1,
                                            .old_writer = own_name,
                                            .new_writer = "new",
                                            .table_pattern = "*",
                                            .old_namespace_id = kOldId,
                                            .sequence = 1}}});
  const auto state = std::make_shared<PoolState>();
  state->registrations.push_back({own_name, kOldId});
  EXPECT_TRUE(TableWriters(summary, state, own_name).is_live_origin("t", kOldId));
  state->former_members.emplace(NamespaceId{2}, "new");
  EXPECT_FALSE(TableWriters(summary, state, own_name).is_live_origin("t", kOldId));
}

TEST(TableWritersTest, OwnTableStaysOwnWhileAHandoverThatCoversItIsPending) {
  constexpr NamespaceId kOldId{1};
  constexpr NamespaceId kNewId{2};
  const std::string own_name = "new";
  const auto state = std::make_shared<PoolState>();
  state->registrations = {{"old", kOldId}, {own_name, kNewId}};
  NamespaceSummary summary;
  summary.apply_transaction(
      {.handovers = {
           {.term = 1, .old_writer = own_name, .new_writer = "old", .table_pattern = "returned"},
           {.term = 2, .old_writer = "old", .new_writer = own_name, .table_pattern = "*"}}});
  const TableWriters writers(summary, state, own_name);
  EXPECT_TRUE(writers.is_own_origin("t", kNewId));
  EXPECT_FALSE(writers.is_own_origin("t", kOldId));
  EXPECT_FALSE(writers.is_own_origin("returned", kNewId));
}

}  // namespace
}  // namespace blobpool
