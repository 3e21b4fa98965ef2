#include "member_test_support.h"
#include "refs/log/log_compactor.h"

namespace blobpool {
namespace {

TEST(BurstTest, LargeBatchesDoNotWaitForSegmentsUntilTheHeadIsFull) {
  constexpr std::size_t kBatchSize = 100;
  MemberFixture fixture;
  LogLimits& limits = fixture.tuning.log_limits;
  limits.spill_size = 2 * kKiB;
  limits.max_inline_size = 6 * kKiB;
  auto& writer = fixture.start_live_member("writer", {}, "disk");
  std::size_t part_count = 0;
  const auto commit_batch = [&] {
    std::vector<Operation> operations;
    while (operations.size() < kBatchSize) {
      const std::string name = std::to_string(part_count++);
      operations.emplace_back(InsertOperation{
          "t", name,
          fixture.time.run(testing::stage_part(*writer.member, make_files(name))).value()});
    }
    fixture.time.run_for(1s);
    return fixture.commit(writer, std::move(operations));
  };
  const auto read_inline_size = [&] {
    return get_inline_log_size(read_member_head(fixture, "writer").head);
  };

  const auto fault_id =
      fixture.bucket.add_fault({.kind = FaultKind::throttle, .key_prefix = "logs/"});
  ASSERT_TRUE(commit_batch());
  while (commit_batch()) ASSERT_LT(part_count, 5 * kBatchSize);
  EXPECT_GT(read_inline_size(), limits.max_inline_size);
  EXPECT_LE(read_inline_size(), limits.get_max_burst_size());

  fixture.bucket.remove_fault(fault_id);
  fixture.time.run_for(30s);
  EXPECT_LE(read_inline_size(), limits.spill_size);
  writer.kill();
  EXPECT_EQ(fixture.list_part_names(fixture.start_live_member("writer", {}, "disk"), "t").size(),
            part_count);
}

}  // namespace
}  // namespace blobpool
