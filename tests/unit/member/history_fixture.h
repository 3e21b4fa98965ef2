#pragma once

#include "member_test_support.h"

namespace blobpool {

struct HistoryTest : ::testing::Test {
  using Process = MemberFixture::Process;

  std::string insert_part(const Process& process, const std::string& part,
                          const std::string& content, const std::string& table = "t") {
    return fixture.insert_part(process, table, part, make_files(content)).value().position;
  }
  Result<Files> read_part(const Process& process, const std::string& part,
                          const std::string& position, const std::string& table = "t") {
    return fixture.time.run(testing::read_part(*process.member, table, part, {position}));
  }
  std::string get_head_key(std::string_view member) {
    return make_head_key(read_member_head(fixture, member).head.namespace_id);
  }
  void stop_member(const Process& process) {
    ASSERT_TRUE(fixture.time.run(process.member->release(10s)));
  }
  void replace_member(const Process& new_writer, const std::string& name) {
    drop_member(fixture, new_writer, name, /*is_new_writer=*/true);
  }
  void wait_for_convergence() { fixture.time.run_for(15s); }
  Result<RepairReport> try_repair(const Process& caller, bool is_dry_run = false) {
    Maintenance* maintenance = fixture.time.run(caller.member->get_maintenance()).value();
    return fixture.time.run(maintenance->repair_pool({.is_dry_run = is_dry_run}));
  }
  /// Expects that one repair finds and ends the writer's divergence.
  void repair_writer(const Process& caller) {
    EXPECT_THAT(try_repair(caller).value().namespaces,
                ElementsAre(::testing::Field(&RepairedNamespace::member, "writer")));
    wait_for_convergence();
    EXPECT_THAT(try_repair(caller).value().namespaces, IsEmpty());
  }
  void expect_refusal(const Process& process) {
    for (const Error& error : {fixture.time.run(process.member->list_parts("t", {})).error_or({}),
                               read_part(process, "c", "").error_or({}),
                               fixture.commit(process, {DropOperation{"t", "c"}}).error_or({}),
                               fixture.get_status(process).mount_error.value_or({})}) {
      EXPECT_EQ(error.code, ErrorCode::storage_unavailable);
      EXPECT_THAT(error.message, ::testing::HasSubstr("run `blobpool repair`"));
    }
  }

  /// Inserts the parts a and b, saves the head, merges them into c, and inserts into a new table.
  void write_lost_history(const Process& writer) {
    insert_part(writer, "a", "a");
    insert_part(writer, "b", "b");
    wait_for_convergence();
    saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
    const auto merged = stage_content(fixture, writer, "lost");
    lost_position = fixture
                        .commit(writer, {DropOperation{"t", "a"}, DropOperation{"t", "b"},
                                         InsertOperation{"t", "c", merged}})
                        .value()
                        .position;
    insert_part(writer, "p", "lost", "lost_table");
    wait_for_convergence();
    stop_member(writer);
  }
  Process& restore_writer(std::vector<FollowRule> rules = {}) {
    fixture.bucket.put_body(get_head_key("writer"), saved_head);
    return fixture.start_live_member("writer", std::move(rules));
  }
  /// The writer catches up with "relay" first, and then with "lagging", before its reissue.
  Process& restore_writer_with_lagging_source() {
    const auto fault =
        fixture.bucket.add_fault({.access_key = "writer", .key_prefix = get_head_key("lagging")});
    Process& writer = restore_writer({{"relay"}, {"lagging"}});
    fixture.bucket.remove_fault(fault);
    fixture.time.run_for(2s);
    return writer;
  }
  /// Inserts the parts a and b, and saves the head once no log is replayable from its start.
  void save_head_after_collections(const Process& writer) {
    insert_part(writer, "a", "a");
    insert_part(writer, "b", "b");
    wait_for_convergence();
    collect_garbage(fixture, writer, 8);
    saved_head = fixture.bucket.find_body(get_head_key("writer")).value();
  }
  void expect_restored_parts(const Process& process) {
    EXPECT_THAT(fixture.list_part_names(process, "t"), ElementsAre("a", "b"));
    EXPECT_THAT(fixture.list_part_names(process, "lost_table"), IsEmpty());
    EXPECT_EQ(read_part(process, "a", ""), make_files("a"));
  }

  MemberFixture fixture{{.gc_grace = 1s}};
  Bytes saved_head;
  std::string lost_position;
};

}  // namespace blobpool
