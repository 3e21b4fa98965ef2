#include "replication/handover/handover_plan.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace blobpool {
namespace {

TEST(HandoverPlanTest, RequestThatIsDelayedPastAFailbackIsRefused) {
  constexpr NamespaceId kOldId{1};
  const auto pool_state = std::make_shared<PoolState>();
  pool_state->registrations.push_back({.name = "old", .namespace_id = kOldId});
  NamespaceSummary summary(SummaryRecords{.table_versions = {{"t", {kOldId, 1}}}});
  const auto make_request = [&] {
    return HandoverRequest{"old", kOldId, "new", {}, select_handover_records(summary, {})};
  };
  const HandoverRequest delayed = make_request();
  summary.apply_transaction({.handovers = plan_handover(delayed, summary, pool_state, 2).value()});
  summary.apply_transaction({.handovers = {{2, "new", "old", "*"}}});

  EXPECT_TRUE(has_error(plan_handover(delayed, summary, pool_state, 3), ErrorCode::overloaded));
  EXPECT_EQ(plan_handover(make_request(), summary, pool_state, 3).value().back().term, 3);
}

}  // namespace
}  // namespace blobpool
