#include <boost/asio/experimental/awaitable_operators.hpp>

#include "member_test_support.h"

namespace blobpool {
namespace {

using asio::experimental::awaitable_operators::operator||;

/// Runs `call`, and cancels it after `timeout`.
template <typename T>
void run_cancelled(MemberFixture& fixture, Task<T> call, Duration timeout) {
  EXPECT_EQ(fixture.time.run(std::move(call) || fixture.runtime.sleep_for(timeout)).index(), 1);
}

/// The destructor of a member waits for this condition.
void expect_all_tasks_to_end(MemberFixture& fixture, MemberFixture::Process& process) {
  process.kill();
  fixture.time.run_for(1s);
  EXPECT_EQ(process.runtime.get_task_count(), 0);
}

TEST(CancellationTest, WaitsEndAtOnce) {
  MemberFixture fixture;
  auto& writer = fixture.start_live_member("writer");
  auto& standby = fixture.start_process({.name = "writer"});
  const std::string position =
      fixture.insert_part(writer, "t", "p", make_files("a")).value().position;

  const TimePoint start_time = fixture.time.get_time();
  run_cancelled(fixture, standby.member->wait_until_live(10s), 30ms);
  run_cancelled(fixture, writer.member->read_changes(position, 10s), 30ms);
  EXPECT_EQ(fixture.time.get_time() - start_time, 60ms);
  expect_all_tasks_to_end(fixture, standby);
  expect_all_tasks_to_end(fixture, writer);
}

TEST(CancellationTest, CommitRunsToItsEnd) {
  MemberFixture fixture;
  auto& writer = fixture.start_live_member("writer");
  const auto staged = stage_content(fixture, writer, "a");
  fixture.bucket.add_fault({.kind = emulator::FaultKind::throttle, .duration = 1s});

  run_cancelled(fixture, writer.member->commit({{InsertOperation{"t", "p", staged}}}), 30ms);
  EXPECT_EQ(fixture.read_part(writer, "t", "p"), make_files("a"));
  expect_all_tasks_to_end(fixture, writer);
}

}  // namespace
}  // namespace blobpool
