#include "support/collector_fixture.h"

namespace blobpool {
namespace {

struct DamageTest : ::testing::Test, CollectorFixture {
  /// Expects that each of `count` collections reports `expected_text`.
  void collect_with_damage(int count, const std::string& expected_text) {
    for (int index = 0; index < count; ++index) {
      const Result<CollectionResult> result = collect();
      ASSERT_TRUE(has_error(result, ErrorCode::corrupt));
      EXPECT_THAT(result.error().message, HasSubstr(expected_text));
    }
  }

  /// Expects that the blobs of a part that is inserted and dropped now are the only ones deleted.
  void expect_new_garbage_is_freed(const std::string& expected_text) {
    const std::vector<std::string> blobs = list_blobs();
    insert(*writer, "garbage", 100);
    drop(*writer, "garbage");
    collect_with_damage(kCollectionsUntilDeletion, expected_text);
    EXPECT_EQ(list_blobs(), blobs);
  }
};

TEST_F(DamageTest, MissingSelfContainedManifestRetainsNoOtherBlob) {
  const auto keys = insert_and_list_blobs(*other, "small", {{"count.txt", "1"}});
  time.run_for(5s);
  other->kill();
  bucket.delete_key(keys.at(0));
  expect_new_garbage_is_freed("other:t/small");
}

TEST_F(DamageTest, DamagedManifestRetainsOnlyTheGenerationsThatItCanName) {
  const std::string key = find_manifest_blob(insert_and_list_blobs(*other, "large", make_files(1)));
  time.run_for(5s);
  const Bytes original = replace_object(key);
  collect_with_damage(kCollectionsUntilDeletion + 1, "other:t/large");
  expect_new_garbage_is_freed("other:t/large");
  replace_object(key, original);
  expect_pool_is_exact();
}

TEST_F(DamageTest, BlobsOfAManifestThatIsUnreadableAtItsDropAreFreed) {
  const std::string key = find_manifest_blob(insert_and_list_blobs(*other, "large", make_files(1)));
  collect_repeatedly(2);
  bucket.delete_key(key);
  drop(*other, "large");
  start_collector("background", true);
  time.run_for(1min);
  EXPECT_THAT(list_blobs(), IsEmpty());
  EXPECT_EQ(get_collector_status().rounds.back().error, "");
}

TEST_F(DamageTest, DamagedIndexIsRebuiltWithinTheRound) {
  insert(*writer, "kept", 1);
  insert(*writer, "dropped", 2);
  drop(*writer, "dropped");
  collect_repeatedly(kCollectionsUntilDeletion - 1);
  for (const std::string& key : bucket.list_keys("index/")) replace_object(key);
  EXPECT_EQ(check_pool().problems.size(), 1);
  const CollectionResult result = collect().value();
  EXPECT_TRUE(result.is_full);
  EXPECT_GT(result.deleted_blob_count, 0);
  EXPECT_THAT(check_pool().problems, IsEmpty());
}

TEST_F(DamageTest, DamagedHeadRetainsItsLogAndEarlierGenerations) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) insert(*other, std::to_string(seed), seed);
  time.run_for(2s);
  other->kill();
  const std::string key = "heads/" + get_namespace_id("other");
  const Bytes original = replace_object(key);
  collect_with_damage(kCollectionsUntilDeletion + 1, "member=other");
  expect_new_garbage_is_freed("member=other");
  replace_object(key, original);
  expect_pool_is_exact();
  EXPECT_EQ(check_pool().ref_count, 20);
}

TEST_F(DamageTest, BlobsOfAMemberThatIsDroppedWithADamagedHeadStayForTheWindow) {
  collect_repeatedly(1);
  const auto keys = insert_and_list_blobs(*other, "lost", make_files(1));
  other->kill();
  replace_object("heads/" + get_namespace_id("other"));
  collect_with_damage(kCollectionsUntilDeletion + 1, "member=other");
  const MemberDropOptions options{.names = {"other"}, .discards_tables = true};
  EXPECT_TRUE(time.run(collector->drop_members(options)).value().was_damaged);
  EXPECT_EQ(collect_repeatedly(kCollectionsUntilDeletion - 1), 0);
  expect_nothing_remains();
}

/// The parameter is the number of collections before the damage, after which the log has a
/// checkpoint.
struct DamagedLogTest : DamageTest, ::testing::WithParamInterface<int> {};

TEST_P(DamagedLogTest, RetainsOnlyEarlierGenerationsOfAStoppedMember) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) insert(*other, std::to_string(seed), seed);
  collect_repeatedly(GetParam());
  ASSERT_TRUE(time.run(other->member->release(5s)));
  std::map<std::string, Bytes> originals;
  for (const std::string& key : bucket.list_keys("logs/")) originals[key] = replace_object(key);
  ASSERT_TRUE(has_error(collect({.is_full = true}), ErrorCode::corrupt));
  collect_with_damage(kCollectionsUntilDeletion, "member=other");
  expect_new_garbage_is_freed("member=other");
  for (const auto& [key, content] : originals) replace_object(key, content);
  expect_pool_is_exact();
  EXPECT_EQ(check_pool().ref_count, 20);
}

INSTANTIATE_TEST_SUITE_P(, DamagedLogTest, ::testing::Values(0, 6));

/// The parameter is the number of inserts after the restore, against three that it loses.
struct RestoredHeadTest : DamageTest, ::testing::WithParamInterface<std::uint64_t> {};

TEST_P(RestoredHeadTest, LosesNoLaterInsertAndLeaksNothing) {
  const std::string key = "heads/" + get_namespace_id("writer");
  insert(*writer, "kept", 1);
  time.run_for(2s);
  const Bytes earlier_head = bucket.find_body(key).value_or({});
  for (std::uint64_t seed = 10; seed < 13; ++seed) insert(*writer, std::to_string(seed), seed);
  collect_repeatedly(1);
  writer->kill();
  time.run_for(1s);
  replace_object(key, earlier_head);
  writer = &start_live_member("writer");
  for (std::uint64_t seed = 20; seed < 20 + GetParam(); ++seed) {
    insert(*writer, std::to_string(seed), seed);
  }
  const std::vector<std::string> blobs = list_blobs();

  // Members may hold evidence for the refs that the restore has removed.
  collect_repeatedly(kCollectionsUntilDeletion - 1);
  EXPECT_THAT(list_blobs(), IsSupersetOf(blobs));
  expect_pool_is_exact();
  EXPECT_EQ(check_pool().ref_count, 1 + GetParam());
  EXPECT_EQ(probe_counts["gc_history_diverged"], 1);
}

INSTANTIATE_TEST_SUITE_P(, RestoredHeadTest, ::testing::Values(0, 3, 6));

TEST_F(DamageTest, InsertUploadsTheBytesOfAMissingBlobAgain) {
  // The candidates come from the writer's own parts, from a peer, and from the pool index.
  for (const auto& [seed, inserter, collection_count] :
       {std::tuple(1, writer, 1), std::tuple(2, other, 1), std::tuple(3, other, 5)}) {
    const auto keys = insert_and_list_blobs(*writer, fmt::format("lost{}", seed), make_files(seed));
    collect_repeatedly(collection_count);
    for (const std::string& key : keys) {
      if (key != find_manifest_blob(keys)) bucket.delete_key(key);
    }
    insert(*inserter, fmt::format("again{}", seed), seed);
    expect_part(*inserter, fmt::format("again{}", seed), seed);
  }
}

TEST_F(DamageTest, InsertDoesNotReuseACachedManifestWhoseBlobIsMissing) {
  const Files files{{"count.txt", "1"}};
  const auto keys = insert_and_list_blobs(*writer, "p", files);
  collect_repeatedly(1);
  bucket.delete_key(keys.at(0));
  drop(*writer, "p");
  ASSERT_TRUE(insert_part(*writer, "t", "p", files));
  EXPECT_THAT(check_pool().problems, IsEmpty());
}

}  // namespace
}  // namespace blobpool
