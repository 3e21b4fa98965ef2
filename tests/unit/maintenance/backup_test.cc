#include "maintenance/backup/backup.h"

#include "store/scheduler/request_scheduler.h"
#include "support/collector_fixture.h"

namespace blobpool {
namespace {

using PartNames = std::set<std::string>;

class BackupFixture : public CollectorFixture {
 public:
  static constexpr const char* kCopyLocation = "s3://copy/pool";

  ~BackupFixture() { time.stop(); }

  /// Starts a run in a process of its own, which stop_backup() kills.
  Future<Result<BackupReport>> start_backup() {
    Runtime& process = *(backup_runtime_ = &time.add_runtime());
    ObjectStore& source =
        *schedulers_.emplace_back(RequestScheduler::create(process, add_store(process, "backup")));
    ObjectStore& target = *schedulers_.emplace_back(RequestScheduler::create(
        process, copy_stores_.emplace_back(process, copy_bucket, "backup")));
    return start_task(process.call(run_backup(process, source, target)));
  }
  void stop_backup() { backup_runtime_->stop(); }

  Result<BackupReport> back_up() {
    const auto report = start_backup();
    time.run(report.wait());
    return report.get_value();
  }

  /// Starts the members on the copy, verifies it, and returns their parts.
  PartNames read_copy(const std::vector<std::string>& members = {"writer", "other"}) {
    PartNames names;
    for (const std::string& name : members) {
      Runtime& process = time.add_runtime();
      Member& member = *copy_members_.emplace_back(
          create_member({process, copy_stores_.emplace_back(process, copy_bucket, name), *writer,
                         kCopyLocation, "", tuning},
                        {.name = name, .is_gc_enabled = false})
              .value());
      EXPECT_TRUE(time.run(member.wait_until_live(2s)));
      for (const PartInfo& part : time.run(member.list_parts("t", {})).value()) {
        EXPECT_EQ(time.run(testing::read_part(member, "t", part.name)),
                  make_files(std::stoi(part.name)));
        names.insert(part.name);
      }
      Maintenance& maintenance = *time.run(member.get_maintenance()).value();
      EXPECT_THAT(time.run(maintenance.check_pool({.is_deep = true})).value().problems, IsEmpty());
      EXPECT_TRUE(time.run(maintenance.collect_garbage({})));
      EXPECT_TRUE(time.run(member.release(5s)));
    }
    return names;
  }

  void replace_parts() {
    drop(*writer, "1");
    drop(*other, "2");
    insert(*writer, "3", 3);
    insert(*other, "4", 4);
  }

  emulator::SimulatedBucket copy_bucket{time.add_runtime(), {}};

 private:
  Task<Result<BackupReport>> run_backup(Runtime& process, ObjectStore& source,
                                        ObjectStore& target) {
    CO_ASSIGN_OR_RETURN(const auto pool,
                        co_await Pool::open(process, source, std::string(kLocation), kNoDeadline));
    co_return co_await gc::back_up_pool(*pool, tuning.collector, {target, kCopyLocation}, {});
  }

  Runtime* backup_runtime_ = nullptr;
  std::list<emulator::SimulatedStore> copy_stores_;
  std::vector<std::unique_ptr<ObjectStore>> schedulers_;
  std::vector<std::unique_ptr<Member>> copy_members_;
};

TEST(BackupTest, InterruptionAtEachWriteLeavesOneWholeRun) {
  const PartNames old_names{"1", "2"};
  const PartNames new_names{"3", "4"};
  std::set<PartNames> outcomes;
  for (std::uint64_t write_count = 0;; ++write_count) {
    SCOPED_TRACE(write_count);
    BackupFixture fixture;
    fixture.insert(*fixture.writer, "1", 1);
    fixture.insert(*fixture.other, "2", 2);
    ASSERT_TRUE(fixture.back_up());
    fixture.replace_parts();
    fixture.collect_repeatedly(4);

    const auto fault = fixture.copy_bucket.add_fault(
        {.skip_count = write_count, .operations = {FaultOperation::put, FaultOperation::remove}});
    const auto report = fixture.start_backup();
    fixture.time.run_for(5s);
    if (report.is_ready() && report.get_value()) break;
    fixture.stop_backup();
    fixture.time.run_for(1s);
    fixture.copy_bucket.remove_fault(fault);
    outcomes.insert(fixture.read_copy());

    ASSERT_TRUE(fixture.back_up());
    EXPECT_EQ(fixture.copy_bucket.list_keys("blobs/"), fixture.list_blobs());
    ASSERT_EQ(fixture.read_copy(), new_names);
  }
  EXPECT_THAT(outcomes, ElementsAre(old_names, new_names));
}

TEST(BackupTest, CatalogOfTheCopyAgreesWithItsHeadsAfterAConcurrentPromotion) {
  std::set<std::string> writers;
  for (std::uint64_t read_count = 0;; ++read_count) {
    SCOPED_TRACE(read_count);
    BackupFixture fixture;
    fixture.insert(*fixture.writer, "1", 1);
    // The promotion begins and ends while the run's further reads fail.
    const auto fault = fixture.bucket.add_fault(
        {.skip_count = read_count, .access_key = "backup", .operations = {FaultOperation::get}});
    const auto report = fixture.start_backup();
    fixture.time.run_for(3s);
    if (report.is_ready()) break;
    ASSERT_TRUE(fixture.time.run(fixture.other->member->promote("writer", PromotionOptions())));
    fixture.bucket.remove_fault(fault);
    fixture.time.run(report.wait());
    ASSERT_TRUE(report.get_value());

    const Catalog catalog =
        decode_catalog(fixture.copy_bucket.find_body(std::string(kPoolCatalogKey)).value()).value();
    const TableEntry& entry = catalog.tables.at("t");
    const std::string writer = *entry.writers.begin();
    writers.insert(writer);
    if (entry.moves.empty()) EXPECT_THAT(fixture.read_copy({writer}), ElementsAre("1"));
  }
  EXPECT_THAT(writers, ElementsAre("other", "writer"));
}

TEST(BackupTest, SlowRunKeepsWhatTheCollectorWouldDelete) {
  BackupFixture fixture;
  fixture.insert(*fixture.writer, "1", 1);
  fixture.insert(*fixture.other, "2", 2);
  fixture.start_collector("background", true);
  fixture.copy_bucket.add_fault(
      {.duration = 40s, .key_prefix = "blobs/", .operations = {FaultOperation::put}});
  fixture.bucket.add_fault(
      {.duration = 40s, .skip_count = 2, .access_key = "backup", .key_prefix = "blobs/"});
  const auto report = fixture.start_backup();
  fixture.time.run_for(3s);
  fixture.replace_parts();
  fixture.time.run_for(35s);
  EXPECT_GT(fixture.get_collector_status().backlog_bytes, 0);

  fixture.time.run(report.wait());
  ASSERT_TRUE(report.get_value()) << report.get_value().error().message;
  EXPECT_THAT(fixture.read_copy(), ElementsAre("1", "2"));
}

TEST(BackupTest, RunThatOutlastsItsHoldFailsWithATransientError) {
  BackupFixture fixture;
  fixture.insert(*fixture.writer, "1", 1);
  fixture.collect_repeatedly(1);
  const auto blob_fault =
      fixture.bucket.add_fault({.access_key = "backup", .key_prefix = "blobs/"});
  const auto report = fixture.start_backup();
  fixture.time.run_for(3s);
  const auto hold_fault = fixture.bucket.add_fault({.access_key = "backup"});
  fixture.drop(*fixture.writer, "1");
  fixture.collect_repeatedly(4);
  ASSERT_THAT(fixture.list_blobs(), IsEmpty());
  fixture.bucket.remove_fault(blob_fault);
  fixture.bucket.remove_fault(hold_fault);

  fixture.time.run(report.wait());
  ASSERT_TRUE(has_error(report.get_value(), ErrorCode::storage_unavailable));
  EXPECT_THAT(report.get_value().error().message, ::testing::HasSubstr("hold expired"));
}

TEST(BackupTest, KilledRunStopsHoldingDeletes) {
  BackupFixture fixture;
  fixture.insert(*fixture.writer, "1", 1);
  fixture.copy_bucket.add_fault({.key_prefix = "blobs/"});
  fixture.start_backup();
  fixture.time.run_for(3s);
  fixture.stop_backup();
  fixture.drop(*fixture.writer, "1");
  fixture.expect_nothing_remains();
}

}  // namespace
}  // namespace blobpool
