#include "member_test_support.h"
#include "support/fake_engine.h"

namespace blobpool {
namespace {

/// `writer` and `spare` would replace each other.
struct FailoverTest : ::testing::Test {
  using Process = MemberFixture::Process;

  FailoverTest() {
    EXPECT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
    fixture.time.run_for(3s);
    EXPECT_TRUE(fixture.get_status(writer).has_successor);
  }

  Process& start_member(const std::string& name, const std::string& other_name,
                        std::string address = {}) {
    engines[name] = std::make_shared<testing::FakeEngine>();
    Process& process = fixture.start_process({.name = name,
                                              .advertised_url = std::move(address),
                                              .follow_rules = {{other_name}},
                                              .failover_members = {other_name},
                                              .restart_timeout = name == "writer" ? 40s : 5s,
                                              .failover_engine = engines[name]},
                                             name);
    EXPECT_TRUE(fixture.time.run(process.member->wait_until_live(60s)));
    return process;
  }

  std::string get_writer_after(Duration duration, const Process& observer) {
    fixture.time.run_for(duration);
    return fixture.time.run(observer.member->get_table_access("t")).value().writer;
  }

  std::map<std::string, std::shared_ptr<testing::FakeEngine>> engines;
  MemberFixture fixture{{}, 1, {.latency = emulator::LatencyProfile::make_s3()}};
  Process& writer = start_member("writer", "spare");
  Process& spare = start_member("spare", "writer");
};

TEST_F(FailoverTest, ReplacesADeadMachineWithinThreeSecondsAndDoesNotFailBack) {
  ASSERT_TRUE(fixture.insert_part(writer, "t", "last", make_files("b")));
  writer.kill();
  writer.is_unreachable = true;
  fixture.time.run_for(2500ms);
  EXPECT_EQ(fixture.time.run(spare.member->get_table_access("t")), TableAccess("spare", true));
  EXPECT_EQ(fixture.read_part(spare, "t", "last"), make_files("b"));

  const Process& returned = start_member("writer", "spare");
  EXPECT_EQ(get_writer_after(100s, returned), "spare");
  EXPECT_FALSE(fixture.insert_part(returned, "t", "late", make_files("c")));
  EXPECT_FALSE(fixture.get_status(returned).has_successor);
  spare.kill();
  EXPECT_EQ(get_writer_after(3s, returned), "writer");
}

TEST_F(FailoverTest, WorksAgainAfterAFailback) {
  writer.kill();
  EXPECT_EQ(get_writer_after(3s, spare), "spare");
  Process& returned = start_member("writer", "spare");
  ASSERT_TRUE(fixture.time.run(returned.member->promote("spare", {.is_failback = true})));
  EXPECT_EQ(get_writer_after(3s, spare), "writer");
  returned.kill();
  EXPECT_EQ(get_writer_after(3s, spare), "spare");
}

TEST_F(FailoverTest, ShortOutageEndsNoLease) {
  fixture.bucket.add_fault({.kind = FaultKind::throttle, .duration = 14s});
  engines["spare"]->state = EngineState::stale;
  EXPECT_EQ(get_writer_after(30s, spare), "writer");
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 0);
}

TEST_F(FailoverTest, OutageLongerThanTheLeaseMovesNoTable) {
  for (const std::string access_key : {"", "writer"}) {
    fixture.bucket.add_fault(
        {.kind = FaultKind::throttle, .duration = 60s, .access_key = access_key});
    engines["writer"]->state = EngineState::unreachable;
    fixture.time.run_for(62s);
    engines["writer"]->state = EngineState::current;
    EXPECT_EQ(get_writer_after(30s, spare), "writer");
    EXPECT_TRUE(fixture.get_status(writer).has_successor);
  }
}

TEST_F(FailoverTest, PartitionBetweenTheMembersMovesNoTable) {
  for (const int directions : {1, 2, 3}) {
    writer.is_unreachable = directions != 2;
    spare.is_unreachable = directions != 1;
    EXPECT_EQ(get_writer_after(60s, spare), "writer");
    writer.is_unreachable = spare.is_unreachable = false;
    EXPECT_EQ(get_writer_after(5s, spare), "writer");
  }
  EXPECT_EQ(fixture.get_status(writer).lease_lapse_count, 0);
}

// The successor learns a new address only from the mount, which can take a second.
TEST_F(FailoverTest, MountAtAnotherAddressWithinTheTakeoverTimeoutMovesNoTable) {
  writer.kill();
  fixture.time.run_for(700ms);
  const Process& restarted = start_member("writer", "spare");
  EXPECT_EQ(get_writer_after(60s, spare), "writer");
  EXPECT_TRUE(fixture.get_status(restarted).has_successor);
}

TEST_F(FailoverTest, RestartWithinTheTakeoverTimeoutMovesNoTable) {
  const std::string address = read_member_head(fixture, "writer").head.holder.address;
  writer.kill();
  fixture.time.run_for(1400ms);
  const Process& restarted = start_member("writer", "spare", address);
  EXPECT_EQ(get_writer_after(60s, spare), "writer");
  EXPECT_TRUE(fixture.get_status(restarted).has_successor);
}

TEST_F(FailoverTest, ReleaseGetsTheWritersRestartTimeout) {
  ASSERT_TRUE(fixture.time.run(writer.member->release(5s)));
  EXPECT_EQ(get_writer_after(39s, spare), "writer");
  EXPECT_EQ(get_writer_after(3s, spare), "spare");
}

TEST_F(FailoverTest, LiveWriterHandsOverAfterItsEngineHasNotAnsweredForTenSeconds) {
  engines["writer"]->state = EngineState::unreachable;
  EXPECT_EQ(get_writer_after(9s, spare), "writer");
  engines["writer"]->state = EngineState::current;
  EXPECT_EQ(get_writer_after(1s, spare), "writer");
  engines["writer"]->state = EngineState::unreachable;
  EXPECT_EQ(get_writer_after(9s, spare), "writer");
  EXPECT_EQ(get_writer_after(3s, spare), "spare");
  engines["spare"]->state = EngineState::unreachable;
  EXPECT_EQ(get_writer_after(60s, writer), "spare");
}

TEST_F(FailoverTest, SecondSpareReadsTheHeadOfAHealthyWriterAtMostTwiceASecond) {
  const auto measure_head_request_rate = [&] {
    const auto get_request_count = [&] {
      return fixture.bucket.get_report("heads/").total.get_total_count();
    };
    const std::uint64_t first_count = get_request_count();
    fixture.time.run_for(100s);
    return static_cast<double>(get_request_count() - first_count) / 100;
  };
  const double previous_rate = measure_head_request_rate();
  start_member("second", "writer");
  // It also renews its own head.
  EXPECT_LT(measure_head_request_rate() - previous_rate, 2.5);
}

TEST_F(FailoverTest, StaleSpareWithdrawsInFavorOfAnother) {
  const Process& second = start_member("second", "writer");
  engines["spare"]->state = EngineState::stale;
  fixture.time.run_for(2s);
  writer.kill();
  EXPECT_EQ(get_writer_after(3s, second), "second");
  engines["spare"]->state = EngineState::current;
  EXPECT_EQ(get_writer_after(60s, spare), "second");
}

TEST_F(FailoverTest, SpareThatIsNotTheSuccessorReportsAProblemUntilTheLeaseEnds) {
  writer.kill();
  spare.kill();
  const Process& restarted = start_member("spare", "writer");
  EXPECT_EQ(get_writer_after(10s, restarted), "writer");
  EXPECT_EQ(fixture.get_status(restarted).host_problems.at(0).kind, "failover_delayed");
  EXPECT_EQ(get_writer_after(15s, restarted), "spare");
  EXPECT_TRUE(fixture.get_status(restarted).host_problems.empty());
}

}  // namespace
}  // namespace blobpool
