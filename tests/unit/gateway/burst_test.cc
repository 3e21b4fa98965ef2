#include <gtest/gtest.h>

#include "base/concurrency.h"
#include "support/member_fixture.h"

namespace blobpool {
namespace {

class BurstTest : public ::testing::Test {
 protected:
  /// Inserts ten one-file parts, whose uploads and commits each begin a little apart.
  Status insert_files(std::function<std::string(std::size_t)> make_content) {
    const int burst_index = burst_count_++;
    return fixture_.time.run(
        run_in_parallel(fixture_.runtime, 10, 10, [&](std::size_t index) -> Task<Status> {
          co_await fixture_.runtime.sleep_for(index * 300us);
          CO_ASSIGN_OR_RETURN(
              auto staged,
              co_await testing::stage_part(*process_.member, {{"object", make_content(index)}}));
          co_await fixture_.runtime.sleep_for(index * 100us);
          CommitRequest request{.is_in_burst = true};
          request.operations.emplace_back(
              InsertOperation{"table", fmt::format("{}/{}", burst_index, index), staged});
          CO_RETURN_IF_ERROR(co_await process_.member->commit(std::move(request)));
          co_return Status();
        }));
  }
  std::uint64_t count_puts() {
    return fixture_.bucket.get_report().total.get_count(emulator::RequestKind::put);
  }
  std::uint64_t count_head_writes() {
    return fixture_.get_status(process_).statistics.refs.head_write_count;
  }

  testing::MemberFixture fixture_;
  testing::MemberFixture::Process& process_ = fixture_.start_live_member("writer");
  int burst_count_ = 0;
};

// As in a compact ClickHouse part, some files are new and the others repeat those of earlier parts.
TEST_F(BurstTest, NewAndRepeatedFilesShareOneBlobAndOneBatch) {
  const auto make_content = [this](std::size_t index) {
    return fmt::format("{}-{}", index, index % 3 == 1 ? burst_count_ : 0);
  };
  ASSERT_TRUE(insert_files(make_content));
  fixture_.time.run_for(1s);

  const std::uint64_t initial_put_count = count_puts();
  ASSERT_TRUE(insert_files(make_content));
  EXPECT_EQ(count_puts() - initial_put_count, 3);
}

TEST_F(BurstTest, FilesOfAnUploadedPackShareOneBatch) {
  const std::uint64_t initial_write_count = count_head_writes();
  ASSERT_TRUE(insert_files(
      [](std::size_t index) { return std::string(100 * kKiB, static_cast<char>(index)); }));
  EXPECT_EQ(count_head_writes() - initial_write_count, 2);
}

}  // namespace
}  // namespace blobpool
