#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

/// Concurrent promotions of one table, with crashes and restarts under the original configuration.
class RandomPromotionTest : public ::testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kMemberCount = 4;

  static std::string make_name(std::size_t index) { return fmt::format("m{}", index); }
  std::size_t draw_number(std::size_t count) {
    return fixture.runtime.get_random().generate_bits() % count;
  }

  /// m0 is the first writer, m1 follows it, m2 follows m1, and m3 follows nobody.
  void start_member(std::size_t index) {
    std::vector<FollowRule> rules;
    if (index == 1 || index == 2) rules.push_back({make_name(index - 1)});
    processes.at(index) = &fixture.start_live_member(make_name(index), rules, make_name(index));
  }

  Task<Status> run_random_action() {
    co_await fixture.runtime.sleep_for(draw_number(400) * 1ms);
    const std::size_t index = draw_number(kMemberCount);
    Process* process = processes.at(index);
    if (process == nullptr) co_return Status();
    if (draw_number(10) == 0) {
      std::exchange(processes.at(index), nullptr)->kill();
      co_return Status();
    }
    const std::string from = make_name((index + 1 + draw_number(kMemberCount - 1)) % kMemberCount);
    const auto promotion = co_await process->member->promote(from, "t");
    promotion_count += promotion ? 1 : 0;
    co_return Status();
  }

  /// Lets the one member that may write replace the table's only part, as a merge would.
  void replace_part() {
    int writer_count = 0;
    for (const Process* process : processes) {
      if (process == nullptr) continue;
      const TableAccess access = fixture.time.run(process->member->get_table_access("t")).value();
      if (!access.is_writable || access.writer != fixture.get_status(*process).name) continue;
      ASSERT_EQ(++writer_count, 1);
      ASSERT_THAT(fixture.list_part_names(*process, "t"), ElementsAre(part));
      const auto content = stage_content(fixture, *process, part);
      ASSERT_TRUE(fixture.commit(
          *process, {DropOperation{"t", part}, InsertOperation{"t", part + "+", content}}));
      part += "+";
    }
  }

  MemberFixture fixture{{}, static_cast<std::uint64_t>(GetParam())};
  std::array<Process*, kMemberCount> processes{};
  std::string part = "p";
  int promotion_count = 0;
};

TEST_P(RandomPromotionTest, TableHasAtMostOneWriterAndLosesNoWrite) {
  constexpr int kRoundCount = 25;
  constexpr std::size_t kActionCount = 8;
  for (std::size_t index = 0; index < kMemberCount; ++index) start_member(index);
  ASSERT_TRUE(fixture.insert_part(*processes[0], "t", part, make_files("a")));
  fixture.bucket.add_fault({.kind = FaultKind::lost_reply, .probability = 0.02});
  fixture.bucket.add_fault({.kind = FaultKind::stall, .probability = 0.5, .delay = 40ms});
  for (int round = 1; round <= kRoundCount; ++round) {
    ASSERT_TRUE(
        fixture.time.run(run_in_parallel(fixture.runtime, kActionCount, kActionCount,
                                         [&](std::size_t) { return run_random_action(); })));
    ASSERT_NO_FATAL_FAILURE(replace_part());
    if (draw_number(3) == 0) fixture.time.run_for(30s);
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      if (processes.at(index) == nullptr && (round == kRoundCount || draw_number(2) == 0))
        start_member(index);
    }
  }
  fixture.time.run_for(30s);
  const std::string previous_part = part;
  ASSERT_NO_FATAL_FAILURE(replace_part());
  EXPECT_NE(part, previous_part);
  EXPECT_GT(promotion_count, 0);
  fixture.time.run_for(10s);
  for (const Process* follower : std::span(processes).first(3)) {
    EXPECT_THAT(fixture.list_part_names(*follower, "t"), ElementsAre(part));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPromotionTest, ::testing::Range(1, 13));

}  // namespace
}  // namespace blobpool
