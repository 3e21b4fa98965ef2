#pragma once

#include "support/collector_fixture.h"

namespace blobpool {

struct RepairTest : ::testing::Test, CollectorFixture {
  /// Expects that a dry run writes nothing and predicts the repair, and that nothing remains after
  /// it.
  RepairReport repair(bool is_deep = false) {
    bucket.set_write_observer([](const auto& write) { EXPECT_NE(write.access_key, "collector"); });
    const auto plan = time.run(collector->repair_pool({.is_dry_run = true, .is_deep = is_deep}));
    bucket.set_write_observer({});
    EXPECT_TRUE(plan) << format_as(plan.error());
    const auto report = time.run(collector->repair_pool({.is_deep = is_deep}));
    EXPECT_TRUE(report) << format_as(report.error());
    if (!plan || !report) return {};
    EXPECT_EQ(plan->namespaces.size(), report->namespaces.size());
    EXPECT_EQ(plan->rebuilt_blobs, report->rebuilt_blobs);
    EXPECT_EQ(plan->lost_parts.size(), report->lost_parts.size());
    EXPECT_THAT(check_pool().problems, IsEmpty());
    return *report;
  }

  /// Gives the writer a checkpoint and a log after it, each with drops, and returns its parts.
  std::set<std::string> fill_writer() {
    for (std::uint64_t seed = 10; seed < 90; ++seed) {
      insert(*writer, std::to_string(seed), seed);
      if (seed % 4 == 0) drop(*writer, std::to_string((seed / 2) + 4));
      if (seed == 70) collect_repeatedly(6);
    }
    time.run_for(3s);
    return list_part_names(*writer, "t");
  }

  void stop(Process& process) {
    ASSERT_TRUE(time.run(process.member->release(5s)));
    process.kill();
  }

  void expect_writer_and_follower_hold(std::set<std::string> parts) {
    insert(*writer, "new", 1);
    parts.insert("new");
    expect_pool_is_exact();
    EXPECT_EQ(list_part_names(*writer, "t"), parts);
    EXPECT_EQ(list_part_names(follower, "t"), parts);
  }

  Process& follower = start_live_member("follower", {{"writer"}});
};

}  // namespace blobpool
