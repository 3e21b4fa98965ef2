#include "gc/round/round.h"
#include "base/hashing.h"
#include "format/keys.h"
#include "support/collector_fixture.h"

namespace blobpool {
namespace {

struct RoundTest : ::testing::Test, CollectorFixture {};

TEST_F(RoundTest, DeletesDroppedPartOnlyAfterTheWindow) {
  insert(*writer, "kept", 1);
  time.run_for(1s);
  const std::vector<std::string> kept_blobs = list_blobs();
  insert(*writer, "dropped", 2);
  collect_repeatedly(4);
  const std::size_t blob_count = list_blobs().size();
  const std::uint64_t stored_bytes = check_pool().blob_bytes;
  drop(*writer, "dropped");
  EXPECT_EQ(collect_repeatedly(kCollectionsUntilDeletion - 1), 0);
  EXPECT_EQ(list_blobs().size(), blob_count);

  const CollectionResult result = collect().value();
  EXPECT_EQ(list_blobs(), kept_blobs);
  EXPECT_FALSE(result.is_full);
  EXPECT_EQ(result.deleted_blob_count, blob_count - kept_blobs.size());
  EXPECT_EQ(result.deleted_bytes, stored_bytes - check_pool().blob_bytes);
  expect_part(*writer, "kept", 1);
}

TEST_F(RoundTest, GenerationsAreAGraceWindowApartAlsoAcrossLeaders) {
  collect_repeatedly(1);
  const WallTime first_barrier = get_collector_status().rounds.back().started_at;
  collector = start_collector("second").collector.get();
  collect_repeatedly(1);
  EXPECT_GE(get_collector_status().rounds.back().started_at - first_barrier, kGrace);
}

TEST_F(RoundTest, IncrementalRoundsAgreeWithFullOnesUnderRandomChurn) {
  const Process& follower = start_live_member("follower", {{"writer"}});
  SeededRandomGenerator random(7);
  std::map<std::string, std::uint64_t> seeds;
  for (int step = 0; step < 150; ++step) {
    const Process& member = step % 2 == 0 ? *writer : *other;
    const std::string part = fmt::format("{}-{}", step % 2, random.generate_below(12));
    if (seeds.erase(part) > 0) {
      drop(member, part);
    } else {
      insert(member, part, seeds[part] = random.generate_below(20));
    }
    if (random.generate_below(8) == 0) collect_repeatedly(1);
  }
  EXPECT_GT(probe_counts["gc_rounds_agree"], 10);
  EXPECT_GT(probe_counts["gc_sorter_spill"], 0);
  EXPECT_THAT(check_pool().problems, IsEmpty());
  for (const auto& [part, seed] : seeds) {
    expect_part(part[0] == '0' ? follower : *other, part, seed);
    drop(part[0] == '0' ? *writer : *other, part);
  }
  expect_nothing_remains();
}

TEST_F(RoundTest, DeletesAbandonedUploadAndKeepsForeignKeys) {
  collect_repeatedly(2);
  ASSERT_TRUE(time.run(testing::stage_part(*writer->member, make_files(1))));
  bucket.put_body("blobs/0/0000000001/notes.txt", Bytes("not the pool's"));
  EXPECT_GT(collect_repeatedly(kCollectionsUntilDeletion), 0);
  EXPECT_THAT(list_blobs(), ElementsAre("blobs/0/0000000001/notes.txt"));
}

TEST_F(RoundTest, FullRoundFindsUploadThatLandedGenerationsLate) {
  collect_repeatedly(5);
  bucket.put_body(make_blob_key({1, Hash()}), Bytes("late"));
  const CollectionResult result = collect({.is_full = true}).value();
  EXPECT_TRUE(result.is_full);
  EXPECT_EQ(result.deleted_bytes, 4);
  EXPECT_THAT(list_blobs(), IsEmpty());
}

TEST_F(RoundTest, ScheduledFullRoundFindsOrphansThatAListingOmitted) {
  tuning.collector.full_round_interval = 8;
  collector = start_collector("scheduled").collector.get();
  insert(*writer, "kept", 1);
  const std::size_t kept_count = list_blobs().size();
  ASSERT_TRUE(time.run(testing::stage_part(*writer->member, make_files(2))));
  bucket.add_fault({.kind = FaultKind::omit_list_keys});
  collect_repeatedly(5);
  ASSERT_GT(list_blobs().size(), kept_count);
  bucket.remove_all_faults();
  collect_repeatedly(4);
  EXPECT_EQ(check_pool().unreferenced_blob_count, 0);
  expect_part(*writer, "kept", 1);
}

TEST_F(RoundTest, WriterDeduplicatesOntoOldPartThroughTheIndex) {
  insert(*writer, "old", 1);
  ASSERT_TRUE(time.run(writer->member->release(5s)));
  collect_repeatedly(5);
  time.run_for(2s);
  insert(*other, "copy", 1);
  EXPECT_GE(get_status(*other).statistics.blobs.deduplicated_bytes, 384 * kKiB);
  ASSERT_TRUE(time.run(collector->drop_members({.names = {"writer"}, .discards_tables = true})));
  collect_repeatedly(5);
  EXPECT_THAT(check_pool().problems, IsEmpty());
}

TEST_F(RoundTest, IndexDoesNotOfferChunksOfDroppedPart) {
  for (std::uint64_t seed = 1; seed < 12; ++seed) insert(*writer, std::to_string(seed), seed);
  collect_repeatedly(1);
  const Hash hash = compute_hash(make_files(1).at("a.bin").substr(0, 64 * kKiB));
  const auto find_chunk = [&] {
    time.run_for(2s);
    return time.run(collector->get_chunk_locator().find_chunks({hash}, kNoDeadline)).front();
  };
  const std::optional<StoredChunk> chunk = find_chunk();
  EXPECT_EQ(chunk.value_or({}).evidence, get_collector_status().generation);
  drop(*writer, "1");
  collect_repeatedly(1);
  EXPECT_FALSE(find_chunk());
}

TEST_F(RoundTest, IndexMissCostsNoRequest) {
  insert(*writer, "p", 1);
  collect_repeatedly(1);
  time.run_for(2s);
  const TimePoint start_time = time.get_time();
  const auto chunks =
      time.run(collector->get_chunk_locator().find_chunks({compute_hash("absent")}, kNoDeadline));
  EXPECT_FALSE(chunks.front());
  EXPECT_EQ(time.get_time(), start_time);
}

TEST_F(RoundTest, CountsAndFreesSmallPartsWithoutReadingTheirManifests) {
  tuning.collector.min_indexed_chunk_size = kMinDeduplicatedChunkSize;
  collector = start_collector("default").collector.get();
  const auto kept_blobs = insert_and_list_blobs(*writer, "kept", {{"count.txt", "1"}});
  ASSERT_TRUE(insert_part(*writer, "t", "dropped", {{"count.txt", "2"}}));
  collect_repeatedly(1);
  drop(*writer, "dropped");
  collect_repeatedly(kCollectionsUntilDeletion + 1);
  EXPECT_EQ(list_blobs(), kept_blobs);
  EXPECT_THAT(get_collector_status().rounds,
              ::testing::Each(::testing::Field(&RoundReport::read_manifest_count, 0)));
}

TEST_F(RoundTest, FullRoundDeletesDroppedBlobsThatItsListingOmits) {
  insert(*writer, "p", 1);
  drop(*writer, "p");
  collect_repeatedly(kCollectionsUntilDeletion - 1);
  bucket.add_fault({.kind = FaultKind::omit_list_keys});
  ASSERT_TRUE(collect({.is_full = true}));
  EXPECT_THAT(list_blobs(), IsEmpty());
}

TEST_F(RoundTest, FullRoundDistinguishesCheckpointsWithTheSamePartNames) {
  insert(*writer, "p", 1);
  insert(*other, "p", 2);
  collect_repeatedly(6);
  ASSERT_TRUE(collect({.is_full = true}));
  EXPECT_THAT(check_pool().problems, IsEmpty());
}

TEST(IdleRoundTest, CostsOneReadPerMemberAndTwoStateUpdates) {
  CollectorFixture fixture(1, 5min);
  fixture.insert(*fixture.writer, "p", 1);
  fixture.start_collector("background", true);
  fixture.time.run_for(45min);
  const auto count_requests = [&] {
    return fixture.bucket.get_report().by_access_key.at("background").get_total_count();
  };
  const std::uint64_t request_count = count_requests();
  const int round_count = fixture.probe_counts["gc_idle_round"];
  fixture.time.run_for(10min + 5s);
  ASSERT_EQ(fixture.probe_counts["gc_idle_round"] - round_count, 2);
  // The barrier and the hedging of slow requests can each repeat a read.
  EXPECT_LE(count_requests() - request_count, 2 * (2 + 4 + 2));
}

TEST(GarbageAgeTest, IndexObjectsAreDeletedAfterAQuarantineThatOutlastsTheLastChange) {
  CollectorFixture fixture(1, 1min);
  fixture.insert(*fixture.writer, "p", 1);
  Pool& pool = *fixture.start_collector("background", true).pool;
  fixture.time.run_for(90s);
  const auto request_quarantine = [](PoolState& state) -> Result<bool> {
    proto::CollectorState collector;
    EXPECT_TRUE(collector.ParseFromString(state.collector_state.get_view()));
    collector.set_requested_quarantine_generation(state.generation + 6);
    state.collector_state = Bytes(collector.SerializeAsString());
    return true;
  };
  ASSERT_TRUE(fixture.time.run(pool.update_state(request_quarantine, {})));
  fixture.drop(*fixture.writer, "p");
  for (int count = 0; count < 30 && !fixture.list_blobs().empty(); ++count)
    fixture.time.run_for(1min);
  ASSERT_THAT(fixture.list_blobs(), IsEmpty());
  fixture.time.run_for(3min);
  EXPECT_THAT(fixture.bucket.list_keys("index/"), IsEmpty());
}

TEST(GarbageAgeTest, StaysBelowFourGraceWindows) {
  CollectorFixture fixture(1, 1min);
  fixture.start_collector("background", true);
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    fixture.insert(*fixture.writer, "p", seed);
    fixture.drop(*fixture.writer, "p");
    fixture.time.run_for(4min);
    EXPECT_THAT(fixture.list_blobs(), IsEmpty());
    fixture.time.run_for(13s);
  }
}

TEST(FullRoundScheduleTest, OnlyARequestedFullRoundPrecedesThePendingDeletesOfTheLast) {
  gc::State state;
  state.collector.mutable_index()->set_full_round_generation(10);
  EXPECT_TRUE(gc::is_full_round_due(state, 1000, {}));
  auto& deletes = *state.collector.add_pending_deletes();
  deletes.set_generation(10);
  deletes.set_blob_count(1);
  EXPECT_FALSE(gc::is_full_round_due(state, 1000, {}));
  state.collector.set_requested_full_generation(1000);
  EXPECT_TRUE(gc::is_full_round_due(state, 1000, {}));
}

}  // namespace
}  // namespace blobpool
