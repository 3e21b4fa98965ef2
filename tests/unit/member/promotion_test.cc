#include "member_test_support.h"
#include "replication/handover/handover_client.h"

namespace blobpool {
namespace {

using Process = MemberFixture::Process;
using ::testing::HasSubstr;

/// Inserts a part, named after the step, into each table that it drains or recovers.
struct InsertingListener final : HandoverListener {
  explicit InsertingListener(Member& owner) : member(owner) {}

  Task<Status> drain_tables(std::vector<std::string> tables) override {
    return insert_parts(std::move(tables), "drained");
  }
  Task<Status> recover_tables(std::vector<std::string> tables) override {
    return insert_parts(std::move(tables), "recovered");
  }
  void notify_access_changed() override { ++notification_count; }

  Task<Status> insert_parts(std::vector<std::string> tables, std::string part) {
    on_call();
    for (const std::string& table : tables) {
      EXPECT_FALSE((co_await member.get_table_access(table)).value().is_writable);
      CO_RETURN_IF_ERROR(co_await testing::insert_part(member, table, part, make_files(part)));
    }
    co_return Status();
  }

  Member& member;
  std::function<void()> on_call = [] {};
  int notification_count = 0;
};

struct PromotionTest : ::testing::Test {
  void SetUp() override { ASSERT_TRUE(insert_part(old_writer, "a")); }

  Result<CommitResult> insert_part(const Process& process, const std::string& part,
                                   const std::string& table = "t") {
    return fixture.insert_part(process, table, part, make_files(part));
  }
  Result<Promotion> promote(const Process& process, const std::string& from,
                            const std::string& pattern = "*") {
    return fixture.time.run(process.member->promote(from, pattern));
  }
  TableAccess get_access(const Process& process) {
    return fixture.time.run(process.member->get_table_access("t")).value();
  }
  std::shared_ptr<InsertingListener> add_listener(const Process& process) {
    auto listener = std::make_shared<InsertingListener>(*process.member);
    EXPECT_TRUE(fixture.time.run(process.member->set_handover_listener(listener)));
    return listener;
  }
  void expect_parts(const std::vector<const Process*>& processes,
                    const std::set<std::string>& expected, const std::string& table = "t") {
    fixture.time.run_for(6s);
    for (const Process* process : processes) {
      EXPECT_EQ(fixture.list_part_names(*process, table), expected)
          << fixture.get_status(*process).name;
    }
  }
  static void expect_refusal(const auto& result, const std::string& writer) {
    ASSERT_TRUE(has_error(result, ErrorCode::conflict));
    EXPECT_THAT(result.error().message, HasSubstr("is member=" + writer));
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Process& old_writer = fixture.start_live_member("old");
  Process& new_writer = fixture.start_live_member("new", {{"old"}});
  Process& reader = fixture.start_live_member("reader", {{"old"}});
};

TEST_F(PromotionTest, LiveWriterHandsOverAndFollows) {
  const TimePoint start_time = fixture.runtime.get_time();
  const Promotion promotion = promote(new_writer, "old").value();
  EXPECT_THAT(promotion.tables, ElementsAre("t"));
  EXPECT_LT(fixture.runtime.get_time() - start_time, 1s);
  EXPECT_EQ(promote(new_writer, "old").value().term, promotion.term);
  expect_refusal(insert_part(old_writer, "b"), "new");
  expect_refusal(insert_part(old_writer, "b", "created_later"), "new");
  expect_refusal(fixture.commit(old_writer, {DropOperation{"t", "absent"}}), "new");
  ASSERT_TRUE(insert_part(new_writer, "c"));
  ASSERT_TRUE(insert_part(new_writer, "c", "created_later"));
  expect_parts({&old_writer, &new_writer, &reader}, {"a", "c"});
  expect_parts({&old_writer, &reader}, {"c"}, "created_later");
  EXPECT_EQ(get_access(new_writer), (TableAccess{"new", true}));
  EXPECT_EQ(get_access(old_writer), (TableAccess{"new", false}));
  EXPECT_EQ(get_access(reader), (TableAccess{"new", false}));
  EXPECT_EQ(fixture.get_status(new_writer).statistics.replication.resynchronization_count, 0);
}

TEST_F(PromotionTest, ReplacingThePredecessorsPartIsNoConflict) {
  ASSERT_TRUE(promote(new_writer, "old"));
  const auto content = stage_content(fixture, new_writer, "replaced");
  ASSERT_TRUE(
      fixture.commit(new_writer, {DropOperation{"t", "a"}, InsertOperation{"t", "a", content}}));
  fixture.time.run_for(6s);
  EXPECT_EQ(fixture.read_part(old_writer, "t", "a"), make_files("replaced"));
  EXPECT_EQ(fixture.get_status(old_writer).statistics.replication.conflict_count, 0);
}

TEST_F(PromotionTest, DeadWriterIsFencedAndRefusedWhenItReturns) {
  old_writer.kill();
  EXPECT_TRUE(promote(new_writer, "old").error().is_transient());
  fixture.time.run_for(30s);
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(insert_part(new_writer, "b"));
  collect_garbage(fixture, new_writer, 6);
  new_writer.kill();
  reader.kill();
  const Process& returned = fixture.start_live_member("old");
  expect_refusal(fixture.commit(returned, {DropOperation{"t", "a"}}), "new");
  const Process& restarted = fixture.start_live_member("new", {{"old"}});
  ASSERT_TRUE(insert_part(restarted, "c"));
  expect_parts({&returned, &restarted, &fixture.start_live_member("reader", {{"old"}})},
               {"a", "b", "c"});
}

TEST_F(PromotionTest, EveryAcknowledgedConcurrentInsertReachesTheNewWriter) {
  std::set<std::string> acknowledged{"a"};
  Process& outsider = fixture.start_live_member("outsider");
  const auto run_client = [&](std::size_t index) -> Task<Status> {
    if (index == 0)
      co_return (co_await outsider.member->promote("old", "*")).transform([](auto&&) {});
    co_await fixture.runtime.sleep_for(index * 2ms);
    const std::string part = std::to_string(index);
    if (co_await testing::insert_part(*old_writer.member, "t", part, make_files(part))) {
      acknowledged.insert(part);
    }
    co_return Status();
  };
  add_listener(old_writer);
  acknowledged.insert("drained");
  constexpr std::size_t kClientCount = 300;
  ASSERT_TRUE(
      fixture.time.run(run_in_parallel(fixture.runtime, kClientCount, kClientCount, run_client)));
  EXPECT_GT(acknowledged.size(), 2);
  EXPECT_LT(acknowledged.size(), kClientCount);
  outsider.kill();
  expect_parts({&old_writer, &fixture.start_live_member("outsider")}, acknowledged);
}

TEST_F(PromotionTest, OnlyOneOfTwoConcurrentPromotionsSucceeds) {
  const std::array candidates{&new_writer, &reader};
  int success_count = 0;
  ASSERT_TRUE(fixture.time.run(
      run_in_parallel(fixture.runtime, 2, 2, [&](std::size_t index) -> Task<Status> {
        success_count += co_await candidates.at(index)->member->promote("old", "*") ? 1 : 0;
        co_return Status();
      })));
  fixture.time.run_for(6s);
  EXPECT_EQ(success_count, 1);
  EXPECT_NE(get_access(new_writer).is_writable, get_access(reader).is_writable);
}

TEST_F(PromotionTest, OnlyTheCurrentWriterHandsOver) {
  fixture.time.run_for(1s);
  expect_refusal(promote(new_writer, "reader"), "old");
  EXPECT_TRUE(has_error(promote(new_writer, "unknown"), ErrorCode::not_found));
  EXPECT_TRUE(has_error(promote(new_writer, "old", "unknown*"), ErrorCode::not_found));
  EXPECT_TRUE(has_error(promote(new_writer, "new"), ErrorCode::invalid_argument));
  ASSERT_TRUE(promote(new_writer, "old"));
  expect_refusal(promote(reader, "old"), "new");
}

TEST_F(PromotionTest, PatternLeavesOtherTablesWithTheirWriters) {
  ASSERT_TRUE(insert_part(new_writer, "a", "t_of_new"));
  ASSERT_TRUE(insert_part(old_writer, "a", "kept"));
  EXPECT_THAT(promote(new_writer, "old", "t*").value().tables, ElementsAre("t"));
  ASSERT_TRUE(insert_part(old_writer, "b", "kept"));
  expect_parts({&reader, &new_writer}, {"a", "b"}, "kept");
  expect_parts({&reader, &old_writer}, {}, "t_of_new");
  EXPECT_THAT(promote(reader, "old").value().tables, ElementsAre("kept"));
  EXPECT_EQ(get_access(reader), (TableAccess{"new", false}));
}

TEST_F(PromotionTest, ResultOmitsATableThatWentToAThirdMember) {
  ASSERT_TRUE(insert_part(old_writer, "a", "other"));
  ASSERT_TRUE(insert_part(new_writer, "own"));
  ASSERT_TRUE(promote(reader, "old", "t"));
  EXPECT_THAT(promote(new_writer, "old").value().tables, ElementsAre("other"));
}

TEST_F(PromotionTest, TablesReturnThroughAChainOfHandovers) {
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(insert_part(new_writer, "b"));
  const std::uint64_t term = promote(reader, "new").value().term;
  ASSERT_TRUE(insert_part(reader, "c"));
  EXPECT_GT(promote(old_writer, "reader").value().term, term);
  ASSERT_TRUE(fixture.commit(old_writer, {DropOperation{"t", "b"}}));
  collect_garbage(fixture, reader, 8);
  expect_refusal(insert_part(new_writer, "d"), "old");
  expect_parts({&old_writer, &new_writer, &reader, &fixture.start_live_member("late", {{"new"}})},
               {"a", "c"});
}

TEST_F(PromotionTest, HandoverSurvivesTheDropOfTheOldWriter) {
  ASSERT_TRUE(fixture.time.run(old_writer.member->release(5s)));
  ASSERT_TRUE(promote(new_writer, "old"));
  drop_member(fixture, new_writer, "old");
  collect_garbage(fixture, new_writer, 8);
  ASSERT_EQ(open_pool(fixture)->get_cached_state()->find_registration("old"), nullptr);
  ASSERT_TRUE(insert_part(new_writer, "b"));
  const Process& late = fixture.start_live_member("late", {{"old"}});
  EXPECT_THAT(fixture.get_status(late).unknown_sources, IsEmpty());
  expect_parts({&reader, &late}, {"a", "b"});
  expect_refusal(insert_part(fixture.start_live_member("old"), "c"), "new");
}

TEST_F(PromotionTest, RecreatedMemberTakesBackAPatternForNewTables) {
  ASSERT_TRUE(fixture.time.run(old_writer.member->release(5s)));
  ASSERT_TRUE(promote(new_writer, "old"));
  drop_member(fixture, new_writer, "old");
  const Process& recreated = fixture.start_live_member("old");
  expect_refusal(insert_part(recreated, "b", "fresh_table"), "new");
  const std::uint64_t term = promote(recreated, "new", "fresh_*").value().term;
  EXPECT_EQ(promote(recreated, "new", "fresh_*").value().term, term);
  ASSERT_TRUE(insert_part(recreated, "b", "fresh_table"));
  expect_refusal(insert_part(recreated, "b"), "new");
  expect_refusal(insert_part(new_writer, "c", "fresh_table"), "old");
  expect_parts({&recreated, &new_writer, &reader}, {"b"}, "fresh_table");
}

TEST_F(PromotionTest, RepeatedFailoverAndFailbackKeepTheCatalogSmall) {
  const Process& outsider = fixture.start_live_member("outsider");
  ASSERT_TRUE(fixture.time.run(new_writer.member->set_follow_rules({{"old"}, {"outsider"}})));
  std::set<std::string> parts{"a"};
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(insert_part(outsider, "a", fmt::format("foreign_{}", index)));
    ASSERT_TRUE(promote(new_writer, "old"));
    ASSERT_TRUE(insert_part(new_writer, *parts.insert(fmt::format("new_{}", index)).first));
    expect_refusal(insert_part(old_writer, "b"), "new");
    if (index == 2) ASSERT_TRUE(fixture.time.run(reader.member->release(5s)));
    ASSERT_TRUE(promote(old_writer, "new"));
    ASSERT_TRUE(insert_part(old_writer, *parts.insert(fmt::format("old_{}", index)).first));
    expect_refusal(insert_part(new_writer, "b"), "old");
  }
  const Catalog catalog =
      decode_catalog(fixture.bucket.find_body(std::string(kPoolCatalogKey)).value()).value();
  EXPECT_EQ(catalog.successions.size(), 2);
  EXPECT_EQ(catalog.tables.at("t").links.size(), 2);
  const Process& returned = fixture.start_live_member("reader", {{"old"}});
  expect_parts({&old_writer, &new_writer, &returned}, parts);
  EXPECT_THAT(promote(returned, "old").value().tables, ElementsAre("t"));
}

TEST_F(PromotionTest, HandoverSurvivesARollbackOfTheOldWritersHead) {
  const std::string key = make_head_key(read_member_head(fixture, "old").head.namespace_id);
  const Bytes earlier_head = fixture.time.run(fixture.store.get_object({key}, {})).value().body;
  ASSERT_TRUE(promote(new_writer, "old"));
  old_writer.kill();
  ASSERT_TRUE(fixture.commit(new_writer, {RenameOperation{"t", "a", "t", "b"}}));
  ASSERT_TRUE(fixture.time.run(fixture.store.put_object({.key = key, .body = earlier_head}, {})));
  const Process& restored = fixture.start_live_member("old");
  expect_refusal(insert_part(restored, "c"), "new");
  Maintenance* maintenance = fixture.time.run(reader.member->get_maintenance()).value();
  ASSERT_TRUE(fixture.time.run(maintenance->repair_pool({})));
  fixture.time.run_for(5s);
  expect_parts({&restored, &new_writer, &reader}, {"b"});
}

TEST_F(PromotionTest, TablesAreTakenBackFromADroppedNewWriter) {
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(insert_part(new_writer, "b"));
  ASSERT_TRUE(fixture.time.run(new_writer.member->release(5s)));
  drop_member(fixture, old_writer, "new", /*is_new_writer=*/true);
  collect_garbage(fixture, reader, 8);
  ASSERT_TRUE(insert_part(old_writer, "c"));
  expect_parts({&old_writer, &reader}, {"a", "b", "c"});
}

TEST_F(PromotionTest, ListenersDrainBeforeAndRecoverAfterTheHandover) {
  const auto listeners = {add_listener(old_writer), add_listener(new_writer), add_listener(reader)};
  ASSERT_TRUE(promote(new_writer, "old"));
  EXPECT_THAT(fixture.list_part_names(new_writer, "t"), ElementsAre("a", "drained", "recovered"));
  fixture.time.run_for(1s);
  for (const auto& listener : listeners) EXPECT_GT(listener->notification_count, 0);
}

struct InterruptedPromotionTest : PromotionTest {
  void SetUp() override {
    PromotionTest::SetUp();
    Process& interrupted = fixture.start_live_member("interrupted");
    fixture.runtime.spawn([&]() -> Task<> {
      while ((co_await old_writer.member->get_table_access("t")).value().writer != "interrupted") {
        co_await fixture.runtime.sleep_for(1ms);
      }
      interrupted.kill();
    });
    ASSERT_FALSE(promote(interrupted, "old"));
  }
};

TEST_F(InterruptedPromotionTest, RepeatedCallCompletesIt) {
  const Process& restarted = fixture.start_live_member("interrupted");
  ASSERT_TRUE(promote(restarted, "old"));
  ASSERT_TRUE(insert_part(restarted, "b"));
  expect_parts({&restarted, &reader}, {"a", "b"});
}

TEST_F(InterruptedPromotionTest, NewWriterCompletesItWhenItHandsOver) {
  const Process& restarted = fixture.start_live_member("interrupted");
  const Process& unrelated = fixture.start_live_member("unrelated");
  ASSERT_TRUE(promote(unrelated, "interrupted"));
  expect_parts({&restarted, &unrelated}, {"a"});
  expect_refusal(promote(restarted, "old"), "unrelated");
}

TEST_F(InterruptedPromotionTest, AnotherMemberTakesOverFromTheDeadNewWriter) {
  fixture.time.run_for(30s);
  expect_refusal(promote(new_writer, "old"), "interrupted");
  ASSERT_TRUE(promote(new_writer, "interrupted"));
  ASSERT_TRUE(insert_part(new_writer, "b"));
  expect_parts({&old_writer, &new_writer, &reader}, {"a", "b"});
}

TEST_F(InterruptedPromotionTest, UnrelatedMemberTakesThePendingMoveOver) {
  fixture.time.run_for(30s);
  const Process& unrelated = fixture.start_live_member("unrelated");
  EXPECT_THAT(promote(unrelated, "interrupted").value().tables, ElementsAre("t"));
  ASSERT_TRUE(insert_part(unrelated, "b"));
  expect_parts({&old_writer, &unrelated, &reader}, {"a", "b"});
}

TEST_F(InterruptedPromotionTest, RepeatedCallNeedsNoReplyOfTheOldWriter) {
  old_writer.is_unreachable = true;
  const Process& restarted = fixture.start_live_member("interrupted");
  ASSERT_TRUE(promote(restarted, "old"));
  ASSERT_TRUE(insert_part(restarted, "b"));
  expect_parts({&restarted, &reader}, {"a", "b"});
}

TEST_F(InterruptedPromotionTest, NextWriterCopiesNoTableThatHasMovedOn) {
  fixture.time.run_for(30s);
  ASSERT_TRUE(promote(reader, "interrupted", "t"));
  const Process& unrelated = fixture.start_live_member("unrelated");
  ASSERT_TRUE(insert_part(unrelated, "own"));
  expect_refusal(promote(unrelated, "interrupted"), "reader");
  expect_parts({&unrelated}, {"own"});
}

TEST_F(PromotionTest, RequestThatIsDelayedPastAFailbackIsRefused) {
  const auto pool = open_pool(fixture);
  const std::uint64_t revision =
      decode_catalog(fixture.bucket.find_body(std::string(kPoolCatalogKey)).value())->revision;
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(promote(old_writer, "new"));
  const Status status = fixture.time.run(commit_move(*pool, {"old", "new"}, revision));
  ASSERT_TRUE(has_error(status, ErrorCode::overloaded));
  EXPECT_THAT(status.error().message, HasSubstr("has handed tables over since"));
  EXPECT_TRUE(insert_part(old_writer, "b"));
}

TEST_F(PromotionTest, NeitherMemberDropsAReplicaOfTheOthersTableAfterAFailback) {
  ASSERT_TRUE(promote(new_writer, "old"));
  ASSERT_TRUE(
      fixture.time.run(old_writer.member->promote("new", PromotionOptions{.is_failback = true})));
  ASSERT_TRUE(insert_part(old_writer, "a", "on_old"));
  ASSERT_TRUE(insert_part(new_writer, "a", "on_new"));
  fixture.time.run_for(6s);
  expect_refusal(fixture.commit(new_writer, {DropOperation{"on_old", "a"}}), "old");
  expect_refusal(fixture.commit(old_writer, {RenameOperation{"on_new", "a", "on_new", "b"}}),
                 "new");
  EXPECT_TRUE(fixture.commit(old_writer, {DropOperation{"on_old", "a"}}));
}

TEST_F(PromotionTest, MovesTheIncludedTablesAndLeavesTheExcludedOnes) {
  for (const char* table : {"t2", "*", "other"}) ASSERT_TRUE(insert_part(old_writer, "a", table));
  PromotionOptions options{.table_pattern = "t*",
                           .is_dry_run = true,
                           .included_tables = {"*"},
                           .excluded_tables = {"t2"}};
  for (const bool is_dry_run : {true, false, false}) {
    options.is_dry_run = is_dry_run;
    EXPECT_THAT(fixture.time.run(new_writer.member->promote("old", options)).value().tables,
                ElementsAre("*", "t"));
    EXPECT_EQ(get_access(old_writer).is_writable, is_dry_run);
  }
  EXPECT_TRUE(insert_part(new_writer, "b", "*"));
  for (const char* table : {"t2", "other", "later"})
    EXPECT_TRUE(insert_part(old_writer, "b", table));
}

TEST_F(PromotionTest, FailbackLeavesTheSurvivorItsTablesAndNewNames) {
  for (const std::string round : {"1", "2"}) {
    ASSERT_TRUE(promote(new_writer, "old"));
    ASSERT_TRUE(insert_part(new_writer, round));
    ASSERT_TRUE(insert_part(new_writer, "a", "during" + round));
    if (round == "2") ASSERT_TRUE(insert_part(new_writer, "b", "on_old1"));
    ASSERT_TRUE(
        fixture.time.run(old_writer.member->promote("new", PromotionOptions{.is_failback = true})));
    expect_refusal(insert_part(new_writer, "late"), "old");
    EXPECT_TRUE(insert_part(new_writer, "b", "during" + round));
    EXPECT_TRUE(insert_part(new_writer, "a", "on_new" + round));
    EXPECT_TRUE(insert_part(old_writer, "a", "on_old" + round));
  }
  expect_parts({&old_writer, &new_writer, &reader}, {"1", "2", "a"});
  EXPECT_TRUE(insert_part(old_writer, "c", "on_old1"));
  EXPECT_TRUE(insert_part(new_writer, "c", "on_new1"));
}

}  // namespace
}  // namespace blobpool
