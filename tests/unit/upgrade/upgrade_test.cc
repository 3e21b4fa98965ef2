#include "upgrade/upgrade.h"

#include <fmt/ranges.h>

#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <fstream>
#include <ranges>

#include "../member/member_test_support.h"
#include "base/hashing.h"
#include "format/envelope.h"
#include "refs/state/namespace_state.h"
#include "support/forwarding_store.h"

namespace blobpool {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::Pair;

/// Runs `interruption` before the request with `index`. If that fails, so do all later requests.
class InterruptingStore final : public testing::ForwardingStore {
 public:
  InterruptingStore(ObjectStore& store, int index, std::function<Task<Status>()> interruption)
      : ForwardingStore(store), remaining_count_(index), interruption_(std::move(interruption)) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override {
    CO_RETURN_IF_ERROR(co_await count_request());
    co_return co_await ForwardingStore::get_object(std::move(request), {options.request_class});
  }
  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    CO_RETURN_IF_ERROR(co_await count_request());
    co_return co_await ForwardingStore::put_object(std::move(request), {options.request_class});
  }
  [[nodiscard]] bool is_interrupted() const { return remaining_count_ < 0; }

 private:
  Task<Status> count_request() {
    if (remaining_count_-- == 0) status_ = co_await interruption_();
    co_return status_;
  }

  int remaining_count_;
  std::function<Task<Status>()> interruption_;
  Status status_;
};

/// A pool of tests/fixtures, at its original location and with its original timestamps.
struct StoredPool : MemberFixture {
  explicit StoredPool(const std::string& name) {
    EXPECT_TRUE(time.run(store.delete_objects({std::string(kPoolCatalogKey)}, {})));
    const auto directory = std::filesystem::path(POOLS_DIRECTORY) / name;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_directory()) continue;
      std::ifstream file(entry.path(), std::ios::binary);
      const Bytes body(std::string(std::istreambuf_iterator<char>(file), {}));
      const WallTime stamp = std::chrono::floor<std::chrono::seconds>(
          std::chrono::file_clock::to_sys(entry.last_write_time()));
      EXPECT_TRUE(bucket.get_objects().put_object(entry.path().lexically_relative(directory),
                                                  {{body.size(), "\"restored\"", stamp}, body}));
    }
  }

  Task<Status> upgrade_through(ObjectStore& client) {
    CO_ASSIGN_OR_RETURN(const auto pool,
                        co_await Pool::open(runtime, client, std::string(kLocation), kNoDeadline));
    co_return co_await upgrade::upgrade_pool(*pool, nullptr);
  }

  Catalog upgrade_and_read_catalog() {
    const Status status = time.run(upgrade_through(store));
    EXPECT_TRUE(status) << status.error().message;
    return decode_catalog(bucket.find_body(std::string(kPoolCatalogKey)).value()).value();
  }

  /// Each as "MEMBER:TABLE/PART HASH", with "saved " before a table of the upgrade's snapshot.
  std::multiset<std::string> list_refs() {
    const std::unique_ptr<Pool> pool = open_pool(*this);
    std::multiset<std::string> lines;
    for (const Registration& member : pool->get_cached_state()->registrations) {
      if (member.is_dropped) continue;
      const Head head = time.run(read_head(*pool, member.namespace_id, {})).value().head;
      const auto add_refs = [&](std::vector<NamedRef> refs) -> Task<Status> {
        for (auto& [table, part, ref] : refs) {
          if (table.find("upgrade-") == 1) table = "saved " + table.substr(table.rfind('\0') + 1);
          lines.insert(
              fmt::format("{}:{}/{} {}", member.name, table, part, ref.content_hash.to_hex()));
        }
        co_return Status();
      };
      EXPECT_TRUE(time.run(scan_refs(*pool, head, {}, add_refs)));
    }
    return lines;
  }

  std::map<std::string, std::string> read_objects(const std::string& prefix) const {
    std::map<std::string, std::string> objects;
    for (const std::string& key : bucket.list_keys(prefix))
      objects[key] = bucket.find_body(key).value().get_view();
    return objects;
  }

  /// Writes `head` as a running member of format version 2 does.
  Task<Status> renew_old_lease(Head head) {
    head.state = HeadState::mounted;
    head.holder = {};
    head.write_id = runtime.get_random().generate_bits();
    head.lease_expires_at = runtime.get_wall_time() + 10s;
    std::string object(encode_head(head).get_view());
    object[4] = 2;
    const std::size_t size = object.size() - sizeof(std::uint64_t);
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&object[size]),
                                    compute_checksum(std::string_view(object).substr(0, size)));
    CO_RETURN_IF_ERROR(co_await store.put_object(
        {.key = make_head_key(head.namespace_id), .body = Bytes(std::move(object))}, {}));
    co_return Status();
  }

  void expect_current_versions() const {
    for (const char* directory : {"pool/config", "pool/state", "heads/"}) {
      for (const std::string& key : bucket.list_keys(directory))
        EXPECT_EQ(get_format_version(bucket.find_body(key).value()), kFormatVersion) << key;
    }
  }
};

/// By table: its writers, and "MEMBER>SUCCESSOR" for each former writer that a failback restores.
std::map<std::string, std::string> describe_writers(const Catalog& catalog) {
  std::map<std::string, std::string> descriptions;
  for (const auto& [table, entry] : catalog.tables) {
    std::string& text = descriptions[table] = fmt::format("{}", fmt::join(entry.writers, ","));
    for (const auto& [member, former] : entry.former_writers) {
      if (former.role != FormerRole::none) text += fmt::format(" {}>{}", member, former.successor);
    }
    if (entry.is_ambiguous) text += " ambiguous";
    if (!entry.moves.empty()) text += " moving";
  }
  return descriptions;
}

TEST(UpgradeTest, FirstMemberRewritesEveryMutableObjectAndResolvesTheLastBatches) {
  StoredPool fixture("format_v1_killed");
  ASSERT_THAT(read_member_head(fixture, "writer").head.carried_blobs, ::testing::SizeIs(2));
  fixture.start_live_member("new");
  fixture.expect_current_versions();
  EXPECT_EQ(read_member_head(fixture, "writer").head.verdict.value().kind, VerdictKind::kept);
  EXPECT_EQ(read_member_head(fixture, "late").head.verdict.value().kind, VerdictKind::late_stamp);

  const auto& writer = fixture.start_live_member("writer");
  const auto& late = fixture.start_live_member("late");
  const auto& follower = fixture.start_live_member("follower", {{"writer"}});
  collect_garbage(fixture, writer, 5);
  EXPECT_THAT(fixture.list_part_names(late, "events"), ElementsAre("renewal", "timely"));
  for (const auto* process : {&writer, &follower}) {
    EXPECT_EQ(fixture.read_part(*process, "events", "carried"), (Files{{"data", "carried"}}));
    EXPECT_EQ(fixture.read_part(*process, "last", "unconfirmed"), (Files{{"data", "unconfirmed"}}));
  }
}

TEST(UpgradeTest, ConcurrentUpgradesWithLostRepliesConverge) {
  StoredPool fixture("format_v1_killed");
  fixture.bucket.add_fault({.kind = FaultKind::lost_reply,
                            .duration = 20s,
                            .probability = 0.2,
                            .applied_probability = 0.5});
  const auto& writer = fixture.start_process({.name = "writer"});
  const auto& late = fixture.start_process({.name = "late"});
  ASSERT_TRUE(fixture.time.run(writer.member->wait_until_live(60s)));
  ASSERT_TRUE(fixture.time.run(late.member->wait_until_live(60s)));
  fixture.expect_current_versions();
  EXPECT_THAT(fixture.list_part_names(writer, "last"), ElementsAre("unconfirmed"));
  EXPECT_THAT(fixture.list_part_names(late, "events"), ElementsAre("renewal", "timely"));
}

TEST(UpgradeTest, CatalogHasTheWritersThatTheHandoversGave) {
  for (const char* name : {"v2_promotions", "v2_backup"}) {
    const Catalog catalog = StoredPool(name).upgrade_and_read_catalog();
    EXPECT_THAT(describe_writers(catalog),
                ElementsAre(Pair("chained", "a b>a d>a"), Pair("kept", "a"), Pair("moved", "b a>b"),
                            Pair("moved_later", "b"), Pair("of_c", "d c>d"),
                            Pair("returned", "a d>a"), Pair("shared", "a,c")));
    EXPECT_THAT(catalog.tables.at("chained").links,
                ElementsAre(FollowLink{"a", "b"}, FollowLink{"a", "d"}, FollowLink{"b", "a"},
                            FollowLink{"b", "d"}, FollowLink{"d", "a"}));
    EXPECT_THAT(catalog.find_creator("moved_next", "a"), ::testing::Pointee(std::string("b")));
    EXPECT_EQ(catalog.find_creator("other", "a"), nullptr);
  }
}

TEST(UpgradeTest, UnacceptedHandoverBecomesAPendingMove) {
  const Catalog catalog = StoredPool("v2_unaccepted_handover").upgrade_and_read_catalog();
  EXPECT_THAT(describe_writers(catalog),
              ElementsAre(Pair("events", "new old>new moving"), Pair("kept", "old")));
  EXPECT_THAT(catalog.tables.at("events").moves.at("new").old_writers, ElementsAre("old"));
}

TEST(UpgradeTest, FollowerThatIsOnlyBehindMakesNoTableAmbiguous) {
  EXPECT_THAT(describe_writers(StoredPool("v2_failover").upgrade_and_read_catalog()),
              ElementsAre(Pair("created_later", "new"), Pair("events", "new old>new")));
}

TEST(UpgradeTest, DroppedReplicaMakesItsTableAmbiguousAndChangesNoRef) {
  StoredPool fixture("v2_dropped_replica");
  const std::multiset<std::string> refs = fixture.list_refs();
  EXPECT_THAT(describe_writers(fixture.upgrade_and_read_catalog()),
              ElementsAre(Pair("dropped", "writer ambiguous"), Pair("intact", "writer"),
                          Pair("merged", "spare,writer ambiguous")));
  EXPECT_EQ(fixture.list_refs(), refs);
}

TEST(UpgradeTest, RefsOfDroppedWritersStayOrMoveToASnapshot) {
  StoredPool fixture("v2_dropped_writer");
  ASSERT_THAT(fixture.list_refs(), Not(Contains(HasSubstr("behind:late/p1"))));
  EXPECT_THAT(
      describe_writers(fixture.upgrade_and_read_catalog()),
      ElementsAre(Pair("late", "gone ambiguous"), Pair("of_collected", "collected ambiguous"),
                  Pair("of_gone", "gone ambiguous"), Pair("superseded", "recreated ambiguous"),
                  Pair("yielded", "gone,survivor ambiguous")));
  const std::multiset<std::string> refs = fixture.list_refs();
  for (const char* name : {"behind:late/p1", "reader:yielded/both", "reader:saved yielded/both",
                           "reader:superseded/both", "reader:saved superseded/both"})
    EXPECT_THAT(refs, Contains(HasSubstr(name)).Times(1));
  EXPECT_THAT(refs, Contains(HasSubstr(":saved ")).Times(2));
  EXPECT_THAT(read_member_head(fixture, "behind").head.cursors, IsEmpty());
}

TEST(UpgradeTest, DamagedHeadDoesNotStopTheOtherMembers) {
  StoredPool fixture("v2_promotions");
  const std::string key = make_head_key(read_member_head(fixture, "b").head.namespace_id);
  ASSERT_TRUE(fixture.time.run(fixture.store.delete_objects({key}, {})));
  EXPECT_THAT(describe_writers(fixture.upgrade_and_read_catalog()),
              Contains(Pair("moved", "b a>b")));
  EXPECT_THAT(fixture.list_part_names(fixture.start_live_member("a"), "kept"), ElementsAre("p1"));
}

TEST(UpgradeTest, CatalogThatIsLeftFromBeforeARestoreIsRefused) {
  StoredPool fixture("v2_promotions");
  const PutRequest request{.key = std::string(kPoolCatalogKey), .body = encode_catalog({}, 1)};
  ASSERT_TRUE(fixture.time.run(fixture.store.put_object(request, {})));
  const auto objects = fixture.read_objects("");
  const Status status = fixture.time.run(fixture.upgrade_through(fixture.store));
  ASSERT_TRUE(has_error(status, ErrorCode::conflict));
  EXPECT_THAT(status.error().message, HasSubstr("delete that object"));
  EXPECT_TRUE(fixture.read_objects("") == objects);
}

TEST(UpgradeTest, RunningMemberOfAnEarlierReleasePreventsEveryWrite) {
  StoredPool fixture("v2_promotions");
  const Head head = read_member_head(fixture, "b").head;
  bool is_running = true;
  fixture.runtime.spawn([&]() -> Task<> {
    while (is_running && co_await fixture.renew_old_lease(head))
      co_await fixture.runtime.sleep_for(1s);
  });
  fixture.time.run_for(1s);
  const auto objects = fixture.read_objects("pool/");
  const auto& process = fixture.start_process({.name = "a"});
  fixture.time.run_for(2min);
  EXPECT_THAT(fixture.get_status(process).mount_error.value().message,
              HasSubstr("an earlier release runs as member=b"));
  EXPECT_EQ(fixture.read_objects("pool/"), objects);
  for (const std::string& object : fixture.read_objects("heads/") | std::views::values)
    EXPECT_EQ(get_format_version(Bytes(object)), 2);

  is_running = false;
  EXPECT_TRUE(fixture.time.run(process.member->wait_until_live(60s)));
}

TEST(UpgradeTest, MemberOfAnEarlierReleaseThatMountsMeanwhileIsFenced) {
  for (int index = 0;; ++index) {
    StoredPool fixture("v2_promotions");
    const Head head = read_member_head(fixture, "b").head;
    const std::string key = make_head_key(head.namespace_id);
    bool has_mounted = false;
    InterruptingStore store(fixture.store, index, [&]() -> Task<Status> {
      has_mounted = get_format_version(fixture.bucket.find_body(key).value()) == 2;
      co_return has_mounted ? co_await fixture.renew_old_lease(head) : Status();
    });
    // An attempt that has seen two versions of the head takes the member for a running one.
    if (!fixture.time.run(fixture.upgrade_through(store))) fixture.upgrade_and_read_catalog();
    if (!has_mounted) break;
    fixture.expect_current_versions();
    const EffectiveHead current = read_member_head(fixture, "b");
    EXPECT_EQ(current.head.state, HeadState::fenced);
    EXPECT_GE(fixture.runtime.get_wall_time(), current.head.lease_expires_at);
  }
}

struct InterruptedUpgradeTest : ::testing::TestWithParam<const char*> {
  void SetUp() override {
    StoredPool fixture(GetParam());
    expected_catalog = fixture.upgrade_and_read_catalog();
    expected_refs = fixture.list_refs();
  }

  Catalog expected_catalog;
  std::multiset<std::string> expected_refs;
};

TEST_P(InterruptedUpgradeTest, RepetitionAfterACrashAtAnyRequestGivesTheSamePool) {
  for (int index = 0;; ++index) {
    SCOPED_TRACE(index);
    StoredPool fixture(GetParam());
    InterruptingStore store(fixture.store, index, []() -> Task<Status> {
      co_return make_error(ErrorCode::access_denied, "the process has crashed");
    });
    const Status status = fixture.time.run(fixture.upgrade_through(store));
    ASSERT_NE(status.has_value(), store.is_interrupted());
    if (status) break;
    ASSERT_EQ(fixture.upgrade_and_read_catalog(), expected_catalog);
    ASSERT_EQ(fixture.list_refs(), expected_refs);
  }
}

TEST_P(InterruptedUpgradeTest, ProcessThatPausesAtAnyRequestDoesNotChangeTheUpgradedPool) {
  for (int index = 0;; ++index) {
    SCOPED_TRACE(index);
    StoredPool fixture(GetParam());
    std::map<std::string, std::string> heads;
    InterruptingStore store(fixture.store, index, [&]() -> Task<Status> {
      // The other requests of the paused process can make an attempt fail.
      while (!co_await fixture.upgrade_through(fixture.store)) continue;
      heads = fixture.read_objects("heads/");
      co_return Status();
    });
    const Status status = fixture.time.run(fixture.upgrade_through(store));
    if (!store.is_interrupted()) break;
    ASSERT_TRUE(status || status.error().is_transient()) << status.error().message;
    ASSERT_TRUE(fixture.read_objects("heads/") == heads);
    ASSERT_EQ(fixture.upgrade_and_read_catalog(), expected_catalog);
    ASSERT_EQ(fixture.list_refs(), expected_refs);
  }
}

INSTANTIATE_TEST_SUITE_P(Fixtures, InterruptedUpgradeTest,
                         ::testing::Values("format_v1_killed", "v2_dropped_writer", "v2_promotions",
                                           "v2_unaccepted_handover"),
                         [](const auto& info) { return std::string(info.param); });

}  // namespace
}  // namespace blobpool
