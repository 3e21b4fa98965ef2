#include "member_test_support.h"

namespace blobpool {
namespace {

TEST(LargeRestoreTest, WritesDuringTheComparisonOfTheTablesAreUndoneToo) {
  MemberFixture fixture{{.gc_grace = 1s}};
  fixture.tuning.log_limits.max_node_cache_size = 1;
  const auto& writer = fixture.start_live_member("writer");
  const auto content = stage_content(fixture, writer, "content");
  std::vector<Operation> inserts;
  std::vector<Operation> drops;
  for (int index = 0; index < 1000; ++index) {
    inserts.emplace_back(InsertOperation{"t", std::to_string(index), content});
    if (index % 2 == 0) drops.emplace_back(DropOperation{"t", std::to_string(index)});
  }
  ASSERT_TRUE(fixture.commit(writer, inserts));
  const std::set<std::string> expected = fixture.list_part_names(writer, "t");
  ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("s", "", "")));
  ASSERT_TRUE(fixture.commit(writer, drops));
  collect_garbage(fixture, writer, 4);
  fixture.time.run_for(10s);

  const auto fault = fixture.bucket.add_fault(
      {.kind = FaultKind::stall, .key_prefix = "logs/shared/", .delay = 5s});
  const Future<Result<RestoreResult>> restored(fixture.runtime);
  fixture.runtime.spawn(
      [&]() -> Task<> { restored.set_value(co_await writer.member->restore_snapshot("s", "")); });
  fixture.time.run_for(1s);
  ASSERT_GT(fixture.bucket.get_faulted_request_count(), 0);
  fixture.bucket.remove_fault(fault);
  ASSERT_TRUE(
      fixture.commit(writer, {InsertOperation{"t", "new", content}, DropOperation{"t", "1"}}));
  fixture.time.run(restored.wait());

  const RestoredTable table = restored.get_value().value().tables.at(0);
  EXPECT_EQ(table.added_part_count, 501);
  EXPECT_EQ(table.dropped_part_count, 1);
  EXPECT_EQ(fixture.list_part_names(writer, "t"), expected);
}

TEST(LargeRestoreTest, TableWithTooManyDifferingPartsIsRefusedWithoutEffect) {
  MemberFixture fixture;
  const auto& writer = fixture.start_live_member("writer");
  const auto content = stage_content(fixture, writer, "content");
  ASSERT_TRUE(fixture.commit(
      writer, {InsertOperation{"a", "old", content}, InsertOperation{"t", "old", content}}));
  ASSERT_TRUE(fixture.time.run(writer.member->create_snapshot("s", "", "")));
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"a", "old"}, DropOperation{"t", "old"}}));
  std::vector<Operation> inserts;
  for (int index = 0; index < 250'000; ++index) {
    inserts.emplace_back(InsertOperation{"t", std::to_string(index), content});
    if (inserts.size() == 50'000) ASSERT_TRUE(fixture.commit(writer, std::exchange(inserts, {})));
  }

  const auto restored = fixture.time.run(writer.member->restore_snapshot("s", ""));

  ASSERT_TRUE(has_error(restored, ErrorCode::too_large));
  EXPECT_THAT(restored.error().message, ::testing::HasSubstr("table=t involves part_count=250001"));
  EXPECT_THAT(fixture.list_part_names(writer, "a"), IsEmpty());
}

}  // namespace
}  // namespace blobpool
