#include <gtest/gtest.h>

#include "base/concurrency.h"
#include "support/member_fixture.h"

namespace blobpool {
namespace {

// As in a compact ClickHouse part, some files are new and the others repeat those of earlier parts.
TEST(BurstTest, NewAndRepeatedFilesShareOneBlobAndOneHeadWrite) {
  testing::MemberFixture fixture;
  Member& member = *fixture.start_live_member("writer").member;
  const auto insert_files = [&](int part_number) {
    return fixture.time.run(
        run_in_parallel(fixture.runtime, 10, 10, [&](std::size_t index) -> Task<Status> {
          co_await fixture.runtime.sleep_for(index * 300us);
          const std::string content = fmt::format("{}-{}", index, index % 3 == 1 ? part_number : 0);
          CO_ASSIGN_OR_RETURN(auto staged,
                              co_await testing::stage_part(member, {{"object", content}}));
          CommitRequest request{.is_in_burst = true};
          request.operations.emplace_back(
              InsertOperation{"table", fmt::format("{}/{}", part_number, index), staged});
          CO_RETURN_IF_ERROR(co_await member.commit(std::move(request)));
          co_return Status();
        }));
  };
  const auto count_puts = [&] {
    return fixture.bucket.get_report().total.get_count(emulator::RequestKind::put);
  };
  ASSERT_TRUE(insert_files(0));
  fixture.time.run_for(1s);

  const std::uint64_t initial_put_count = count_puts();
  ASSERT_TRUE(insert_files(1));
  EXPECT_EQ(count_puts() - initial_put_count, 2);
}

}  // namespace
}  // namespace blobpool
