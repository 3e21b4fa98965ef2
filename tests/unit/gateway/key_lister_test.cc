#include "gateway/key_lister.h"

#include <gmock/gmock.h>

#include "gateway/object_mapping.h"
#include "support/listing_model.h"
#include "support/member_fixture.h"

namespace blobpool::gateway {
namespace {

class KeyListerTest : public ::testing::Test, public testing::MemberFixture {
 protected:
  void put_object(const std::string& key) {
    const auto content =
        time.run(testing::stage_part(*writer->member, {{std::string(kObjectPath), ""}}));
    ASSERT_TRUE(commit(
        *writer, {InsertOperation{"table", key, content.value(), s3::encode_attributes({})}}));
  }
  s3::ListPage list_page(const s3::ListQuery& query) {
    return time.run(list_keys(*writer->member, "table", query)).value();
  }
  /// Replaces the member with one that has no manifest in memory.
  void restart_writer() {
    time.run_for(10s);  // The head stops carrying the blobs.
    writer->kill();
    writer = &start_live_member("writer");
  }

  Process* writer = &start_live_member("writer");
};

TEST_F(KeyListerTest, AgreesWithModelOnMixedObjectsAndParts) {
  SeededRandomGenerator random(1);
  std::set<std::string> names;
  while (names.size() < 100) names.insert(testing::generate_name(random, 4));
  names.erase("");
  std::set<std::string> keys;
  for (const std::string& name : names) {
    if (random.generate_below(2) == 0) {
      put_object(name);
      keys.insert(name);
      continue;
    }
    const testing::Files files = {{"-", "1"}, {"a", "2"}, {"a0/a", "3"}};
    ASSERT_TRUE(insert_part(*writer, "table", name, files));
    for (const auto& [path, content] : files) keys.insert(fmt::format("{}/{}", name, path));
  }
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const s3::ListQuery query = testing::generate_list_query(random);
    ASSERT_EQ(testing::list_actual_names(
                  [&](const auto& page_query) { return list_page(page_query); }, query),
              testing::list_expected_names(keys, query))
        << "prefix=" << query.prefix << " delimiter=" << query.delimiter
        << " start_after=" << query.start_after;
  }
  for (const std::string& key : keys) {
    EXPECT_NE(time.run(resolve_key(*writer->member, {"table", key}, true)).value(), nullptr) << key;
  }
}

TEST_F(KeyListerTest, ListsPartsAsCommonPrefixesWithoutReadingManifests) {
  ASSERT_TRUE(insert_part(*writer, "table", "part", {{"file", "content"}}));
  restart_writer();
  bucket.add_fault({.kind = emulator::FaultKind::throttle, .key_prefix = "blobs/"});
  EXPECT_THAT(list_page({.delimiter = "/"}).common_prefixes, ::testing::ElementsAre("part/"));
  EXPECT_TRUE(time.run(list_keys(*writer->member, "table", {})).error_or(Error()).is_transient());
}

TEST_F(KeyListerTest, ShowsMergeOutputIfInputIsDroppedDuringListing) {
  for (int index = 100; index < 200; ++index) {
    ASSERT_TRUE(insert_part(*writer, "table", fmt::format("{}", index),
                            {{"file", fmt::format("{}", index)}}));
  }
  restart_writer();
  const auto merged = time.run(testing::stage_part(*writer->member, {{"file", "merged"}})).value();
  bucket.add_fault({.kind = emulator::FaultKind::stall,
                    .duration = 2s,
                    .key_prefix = "blobs/",
                    .operations = {emulator::FaultOperation::get},
                    .delay = 2s});
  runtime.spawn([&]() -> Task<> {
    co_await runtime.sleep_for(100ms);
    CommitRequest merge{
        {DropOperation{"table", "199"}, InsertOperation{"table", "merged", merged}}};
    EXPECT_TRUE(co_await writer->member->commit(std::move(merge)));
  });
  const s3::ListPage page = list_page({});
  ASSERT_EQ(page.objects.size(), 100);
  EXPECT_EQ(page.objects.back().key, "merged/file");
}

TEST(ObjectMappingTest, RefusesAttributesOfNewerVersion) {
  const PartInfo part{.attributes = "s3v2\n\"etag\"\n0"};
  EXPECT_TRUE(s3::is_object_part(part));
  EXPECT_TRUE(has_error(s3::describe_object(part), ErrorCode::unsupported));
}

}  // namespace
}  // namespace blobpool::gateway
