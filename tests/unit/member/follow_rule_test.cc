#include "member_test_support.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;

struct FollowRuleTest : ::testing::Test {
  /// Inserts t/p, and returns when the reader shows it, but has not committed it.
  void insert_pending_relink() {
    ASSERT_TRUE(fixture.insert_part(writer, "t", "p", make_files("a")));
    fixture.time.run_for(10ms);
    ASSERT_THAT(fixture.list_part_names(reader, "t"), ElementsAre("p"));
  }

  bool is_writable(const std::string& table) {
    return fixture.time.run(reader.member->get_table_access(table)).value().is_writable;
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Process& writer = fixture.start_live_member("writer");
  Process& reader = fixture.start_live_member("reader", {{"writer"}}, "disk");
};

TEST_F(FollowRuleTest, StartAppliesOnlyTheChangeOfItsConfiguration) {
  ASSERT_TRUE(fixture.time.run(reader.member->set_follow_rules({{"added"}})));
  collect_garbage(fixture, writer, 5);
  ASSERT_GT(read_member_head(fixture, "reader").head.checkpoint.sequence, 0);
  reader.kill();
  const auto restart_reader = [&](std::vector<FollowRule> configured) {
    Process& process = fixture.start_live_member("reader", std::move(configured), "disk");
    const MemberStatus status = fixture.get_status(process);
    process.kill();
    return status.follow_rules;
  };
  EXPECT_THAT(restart_reader({{"writer"}}), ElementsAre(FollowRule{"added"}));
  EXPECT_THAT(restart_reader({{"writer"}, {"new"}}),
              ElementsAre(FollowRule{"added"}, FollowRule{"new"}));
  EXPECT_THAT(restart_reader({}), ElementsAre(FollowRule{"added"}));
}

TEST_F(FollowRuleTest, ShownPartSurvivesARemovedRuleAndACrash) {
  insert_pending_relink();
  ASSERT_TRUE(fixture.time.run(reader.member->set_follow_rules({})));
  reader.kill();
  EXPECT_THAT(
      fixture.list_part_names(fixture.start_live_member("reader", {{"writer"}}, "disk"), "t"),
      ElementsAre("p"));
}

TEST_F(FollowRuleTest, ShownPartSurvivesACrashAndAStartWithoutTheRule) {
  insert_pending_relink();
  reader.kill();
  const Process& restarted = fixture.start_live_member("reader", {}, "disk");
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "p"}}));
  fixture.time.run_for(6s);
  EXPECT_THAT(fixture.list_part_names(restarted, "t"), ElementsAre("p"));
}

TEST_F(FollowRuleTest, StartWithoutTheRuleAfterAReleaseReadsNothingMore) {
  insert_pending_relink();
  ASSERT_TRUE(fixture.time.run(reader.member->release(5s)));
  ASSERT_TRUE(fixture.commit(writer, {DropOperation{"t", "p"}}));
  collect_garbage(fixture, writer, 2);
  EXPECT_THAT(fixture.list_part_names(fixture.start_live_member("reader"), "t"), ElementsAre("p"));
}

TEST_F(FollowRuleTest, ReleaseBeforeCatchingUpDoesNotCountAsDrained) {
  insert_pending_relink();
  reader.kill();
  const auto fault = fixture.bucket.add_fault(
      {.kind = FaultKind::throttle,
       .access_key = "reader",
       .key_prefix = make_head_key(read_member_head(fixture, "writer").head.namespace_id)});
  const Process& second = fixture.start_process(
      {.name = "reader", .follow_rules = {{"writer"}}, .is_gc_enabled = false}, "disk");
  fixture.time.run_for(2s);
  ASSERT_TRUE(fixture.time.run(second.member->release(5s)));
  fixture.bucket.remove_fault(fault);
  EXPECT_THAT(fixture.list_part_names(fixture.start_live_member("reader"), "t"), ElementsAre("p"));
}

TEST_F(FollowRuleTest, OnlyTablesOfFollowedSourcesAreReadOnly) {
  const Process& origin = fixture.start_live_member("origin");
  const Process& relay = fixture.start_live_member("relay", {{"origin"}});
  ASSERT_TRUE(fixture.insert_part(origin, "relayed", "p", make_files("a")));
  ASSERT_TRUE(fixture.insert_part(relay, "direct", "p", make_files("a")));
  insert_pending_relink();
  EXPECT_FALSE(is_writable("t"));
  ASSERT_TRUE(fixture.time.run(reader.member->set_follow_rules({{"relay"}})));
  fixture.time.run_for(6s);
  EXPECT_TRUE(is_writable("t"));
  EXPECT_TRUE(is_writable("absent"));
  EXPECT_FALSE(is_writable("direct"));
  EXPECT_FALSE(is_writable("relayed"));
}

TEST_F(FollowRuleTest, StatusReportsAnUnregisteredSource) {
  ASSERT_TRUE(fixture.time.run(reader.member->set_follow_rules({{"writer"}, {"later"}})));
  EXPECT_THAT(fixture.get_status(reader).unknown_sources, ElementsAre("later"));
  fixture.start_live_member("later");
  fixture.time.run_for(1s);
  EXPECT_THAT(fixture.get_status(reader).unknown_sources, IsEmpty());
}

}  // namespace
}  // namespace blobpool
