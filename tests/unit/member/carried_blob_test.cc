#include "member_test_support.h"

namespace blobpool {
namespace {

constexpr std::size_t kPartSize = 44'000;

class CarriedBlobTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(fixture_.insert_part(writer_, "t", "first", make_files("first")));
    fixture_.time.run_for(2s);
  }

  /// Stages `count` distinct parts at once, and commits them in one transaction.
  Task<Status> insert_parts(std::size_t count) {
    CommitRequest request;
    CO_RETURN_IF_ERROR(
        co_await run_in_parallel(fixture_.runtime, count, count, [&](std::size_t) -> Task<Status> {
          const std::string name = std::to_string(part_count_++);
          std::string content = name;
          content.resize(kPartSize, '.');
          CO_ASSIGN_OR_RETURN(auto part,
                              co_await testing::stage_part(*writer_.member, make_files(content)));
          request.operations.emplace_back(InsertOperation{"t", name, std::move(part)});
          co_return Status();
        }));
    CO_RETURN_IF_ERROR(co_await writer_.member->commit(std::move(request)));
    co_return Status();
  }

  emulator::FaultId refuse_blobs() {
    return fixture_.bucket.add_fault({.kind = FaultKind::throttle, .key_prefix = "blobs/"});
  }
  std::uint64_t read_carried_size() {
    std::uint64_t size = 0;
    for (const CarriedBlob& blob : read_member_head(fixture_, "writer").head.carried_blobs)
      size += blob.content.size();
    return size;
  }

  MemberFixture fixture_;
  MemberFixture::Process& writer_ = fixture_.start_live_member("writer", {}, "writer");
  MemberFixture::Process& follower_ = fixture_.start_live_member("follower", {{"writer"}});
  std::size_t part_count_ = 0;
};

TEST_F(CarriedBlobTest, HeadCarriesSixteenPartsThatSurviveTheirWriter) {
  const auto fault = refuse_blobs();
  ASSERT_TRUE(fixture_.time.run(insert_parts(16)));
  EXPECT_GE(read_carried_size(), 16 * kPartSize);
  writer_.kill();
  fixture_.bucket.remove_fault(fault);
  fixture_.time.run_for(60s);
  EXPECT_EQ(read_carried_size(), 0);
  EXPECT_EQ(fixture_.read_part(follower_, "t", "15").value().at("data.bin").size(), kPartSize);
}

TEST_F(CarriedBlobTest, CommitThatExceedsTheLimitWaitsForItsUpload) {
  const auto fault = refuse_blobs();
  ASSERT_TRUE(fixture_.time.run(insert_parts(12)));
  EXPECT_TRUE(has_error(fixture_.time.run(insert_parts(12)), ErrorCode::storage_unavailable));
  EXPECT_LE(read_carried_size(), LogLimits().max_carried_size);
  EXPECT_EQ(fixture_.list_part_names(writer_, "t").size(), 13);
  fixture_.bucket.remove_fault(fault);
  EXPECT_TRUE(fixture_.time.run(insert_parts(40)));
}

TEST_F(CarriedBlobTest, LeaseSurvivesALossOfBandwidthWithAFullHead) {
  fixture_.bucket.add_fault(
      {.kind = FaultKind::bandwidth, .access_key = "writer", .bytes_per_second = 200e3});
  std::ignore = fixture_.time.run(insert_parts(17));
  fixture_.time.run_for(90s);
  EXPECT_EQ(fixture_.get_status(writer_).lease_lapse_count, 0);
  EXPECT_EQ(fixture_.list_part_names(writer_, "t").size(), 18);
  EXPECT_EQ(read_carried_size(), 0);
}

}  // namespace
}  // namespace blobpool
