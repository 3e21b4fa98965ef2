#include "member_test_support.h"

namespace blobpool {
namespace {

TEST(TimeoutTest, MaxDurationDoesNotExpire) {
  MemberFixture fixture;
  const MemberFixture::Process& process = fixture.start_process({.name = "writer"});
  EXPECT_TRUE(fixture.time.run(process.member->wait_until_live(Duration::max())));
  EXPECT_TRUE(fixture.time.run(process.member->release(Duration::max())));
}

}  // namespace
}  // namespace blobpool
