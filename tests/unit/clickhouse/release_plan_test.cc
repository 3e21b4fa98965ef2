#include "clickhouse/agent/release_plan.h"

#include <gmock/gmock.h>

#include "clickhouse/agent/reader_tracker.h"

namespace blobpool::clickhouse {
namespace {

using filesystem::CallRelease;
using filesystem::make_errno;
using filesystem::StallKind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr filesystem::ThreadId kThread = 10;

class ReleasePlanTest : public ::testing::Test {
 public:
  [[nodiscard]] ReleasePlan make_plan() const { return plan_releases({&call, 1}, activity); }
  void add_merge(std::string result_path = "/mnt/.clickhouse/t/all_1_2_1/") {
    activity.merges.push_back({{"/mnt/.clickhouse/t/all_1_1_0/"}, std::move(result_path)});
  }
  void add_overdue_statement() { activity.queries.push_back({"queued", "Alter", {}, 8}); }

  filesystem::StalledCall call{.id = 1,
                               .kind = StallKind::read,
                               .thread = kThread,
                               .path = ".clickhouse/t/all_1_1_0/id.bin",
                               .is_overdue = true,
                               .follows_release = true};
  ServerActivity activity;
};

TEST_F(ReleasePlanTest, ReadFailsAfterEveryQueryOfItsThreadIsCancelled) {
  activity.queries = {{"a", "Select", {kThread}}, {"b", "Insert", {kThread}}, {"c", "Select", {9}}};
  EXPECT_THAT(make_plan().query_ids, ElementsAre("a", "b"));
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EAGAIN)}));
}

TEST_F(ReleasePlanTest, QueryIsNotCancelledIfAnotherRepeatsTheRead) {
  const auto repeat_read = [this](std::uint32_t count_step, std::uint64_t offset_step) {
    activity = {};
    for (const char* id : {"reader", "idle", "uncounted"})
      activity.queries.push_back({id, "Select", {kThread}});
    activity.queries[0].read_count = activity.queries[1].read_count = 1;
    ReaderTracker tracker;
    for (call.id = 1; call.id < 100; ++call.id) {
      call.read_offset = call.id * offset_step;
      activity.queries[0].read_count += count_step;
      tracker.identify_readers({&call, 1}, activity);
      if (make_plan().releases.at(0).result != make_errno(EINTR)) break;
    }
    return make_plan().query_ids;
  };
  EXPECT_THAT(repeat_read(1, 0), ElementsAre("reader", "uncounted"));
  EXPECT_THAT(repeat_read(0, 0), ElementsAre("idle", "reader", "uncounted"));
  EXPECT_THAT(repeat_read(1, 4096), ElementsAre("idle", "reader", "uncounted"));
}

TEST_F(ReleasePlanTest, PossibleReadAheadIsOnlyInterrupted) {
  activity.queries = {{"a", "Select", {kThread}}};
  call.follows_release = false;
  EXPECT_THAT(make_plan().query_ids, IsEmpty());
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EINTR)}));
  activity.queries[0].uses_mmap = true;
  EXPECT_THAT(make_plan().releases, IsEmpty());
}

TEST_F(ReleasePlanTest, ReadOfAFileThatStaysInMemoryWaits) {
  activity.queries = {{"a", "Create", {kThread}}};
  for (const char* name : {"index.mrk", "1.bin", "deduplication_logs/deduplication_log_1.txt"}) {
    call.path = std::string(".clickhouse/t/") + name;
    EXPECT_THAT(make_plan().releases, IsEmpty()) << name;
  }
}

TEST_F(ReleasePlanTest, LoadWaitsOrGetsARetryableError) {
  call.kind = StallKind::lookup;
  call.path = ".clickhouse/t/all_1_1_0";
  add_overdue_statement();
  EXPECT_THAT(make_plan().releases, IsEmpty());
  activity.queries = {{.id = "a", .kind = "Create", .threads = {kThread}, .is_own = true}};
  EXPECT_THAT(make_plan().releases, IsEmpty());
  activity.queries[0].is_own = false;
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EMFILE)}));
}

TEST_F(ReleasePlanTest, MergeFailsOnlyIfAStatementMayBeQueuedBehindIt) {
  add_merge();
  EXPECT_THAT(make_plan().releases, IsEmpty());
  add_overdue_statement();
  EXPECT_THAT(make_plan().failed_merges, ElementsAre(".clickhouse/t/all_1_2_1"));
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EAGAIN)}));
}

TEST_F(ReleasePlanTest, OverdueAsynchronousInsertFailsNoMerge) {
  add_merge();
  activity.queries = {{"insert", "Insert", {}, 8}, {"flush", "AsyncInsertFlush", {}, 8}};
  EXPECT_THAT(make_plan().failed_merges, IsEmpty());
  EXPECT_THAT(make_plan().releases, IsEmpty());
}

TEST_F(ReleasePlanTest, MergeOfACollectedPartFails) {
  add_merge();
  call.error_number = ESTALE;
  EXPECT_THAT(make_plan().failed_merges, ElementsAre(".clickhouse/t/all_1_2_1"));
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(ESTALE)}));
}

TEST_F(ReleasePlanTest, MergeOntoAnotherDiskNeverSeesAFailedRead) {
  add_merge("/var/lib/clickhouse/t/all_1_2_1/");
  activity.queries = {{"a", "Optimize", {kThread}, 8}};
  EXPECT_THAT(make_plan().releases, IsEmpty());
}

TEST_F(ReleasePlanTest, CommitIsNeverReleased) {
  call.kind = StallKind::commit;
  activity.queries = {{"caller", "Insert", {kThread}, 8, true}};
  EXPECT_THAT(make_plan().releases, IsEmpty());
}

TEST_F(ReleasePlanTest, CommitIsAbandonedAfterTheInsertsThatCouldRelyOnItAreCancelled) {
  call.kind = StallKind::abandonable_commit;
  call.dependent_threads = {9};
  EXPECT_THAT(make_plan().releases, IsEmpty());
  activity.queries = {{"a", "Insert", {kThread}}, {"b", "Insert", {9}}, {"c", "Insert", {8}}};
  EXPECT_THAT(make_plan().query_ids, ElementsAre("a", "b"));
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EAGAIN)}));
}

TEST_F(ReleasePlanTest, RollbackOfAnInsertFailsWithoutAListedQuery) {
  call.kind = StallKind::abandonable_commit;
  call.path = ".clickhouse/t/tmp_insert_all_1_1_0";
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EAGAIN)}));
}

TEST_F(ReleasePlanTest, MergeResultFailsOnlyIfAStatementMayWaitForIt) {
  call.kind = StallKind::background_result;
  call.path = ".clickhouse/t/tmp_merge_all_1_2_1";
  add_merge();
  activity.queries = {{"a", "Select", {kThread}, 8}, {"b", "Insert", {}, 8}};
  EXPECT_THAT(make_plan().releases, IsEmpty());
  add_overdue_statement();
  EXPECT_THAT(make_plan().failed_merges, ElementsAre(".clickhouse/t/all_1_2_1"));
  EXPECT_THAT(make_plan().releases, ElementsAre(CallRelease{1, make_errno(EAGAIN)}));
}

}  // namespace
}  // namespace blobpool::clickhouse
