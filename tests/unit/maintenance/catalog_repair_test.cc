#include "format/catalog.h"
#include "repair_fixture.h"

namespace blobpool {
namespace {

using ::testing::Field;

/// "other" has taken table "t" over from "writer", which has kept table "kept".
struct CatalogRepairTest : RepairTest {
  void SetUp() override {
    insert(*writer, "1", 1);
    earlier_version = bucket.find_body(key).value();
    ASSERT_TRUE(insert_part(*writer, "kept", "1", make_files(1)));
    ASSERT_TRUE(time.run(other->member->promote("writer", {.table_pattern = "t*"})));
    insert(*other, "2", 2);
    time.run_for(5s);
  }

  Catalog read_catalog() { return decode_catalog(bucket.find_body(key).value()).value(); }

  void expect_repair_restores_writers(const Catalog& expected, std::string_view damage) {
    EXPECT_THAT(check_pool().problems, ElementsAre(Field(&Problem::key, key)));
    EXPECT_THAT(repair().catalog_damage, HasSubstr(damage));
    const Catalog repaired = read_catalog();
    EXPECT_GT(repaired.revision, expected.revision);
    EXPECT_EQ(repaired.successions, expected.successions);
    EXPECT_EQ(repaired.namespace_ids, expected.namespace_ids);
    ASSERT_EQ(repaired.tables.size(), expected.tables.size());
    for (auto [table, entry] : expected.tables) {
      entry.epoch = repaired.tables.at(table).epoch;
      EXPECT_EQ(repaired.tables.at(table), entry) << table;
    }

    time.run_for(5s);
    insert(*other, "3", 3);
    EXPECT_TRUE(insert_part(*writer, "kept", "2", make_files(2)));
    for (const char* table : {"t", "t_new"})
      EXPECT_TRUE(has_error(insert_part(*writer, table, "4", make_files(4)), ErrorCode::conflict));
    ASSERT_TRUE(time.run(writer->member->promote("other", {.is_failback = true})));
    insert(*writer, "4", 4);
    time.run_for(5s);
    EXPECT_THAT(list_part_names(follower, "t"), ElementsAre("1", "2", "3", "4"));
  }

  const std::string key{kPoolCatalogKey};
  Bytes earlier_version;
};

TEST_F(CatalogRepairTest, MissingCatalogIsRebuiltFromTheLogs) {
  const Catalog expected = read_catalog();
  ASSERT_TRUE(time.run(store.delete_objects({key}, {})));
  expect_repair_restores_writers(expected, "missing");
}

TEST_F(CatalogRepairTest, CorruptCatalogIsRebuiltFromTheLogs) {
  const Catalog expected = read_catalog();
  replace_object(key);
  expect_repair_restores_writers(expected, key);
}

TEST_F(CatalogRepairTest, RestoredCatalogRegainsItsLaterChanges) {
  const Catalog expected = read_catalog();
  replace_object(key, earlier_version);
  expect_repair_restores_writers(expected, "older than the members' logs");
}

TEST_F(CatalogRepairTest, RestoredCatalogIsDetectedAfterItsRevisionHasCaughtUp) {
  Catalog restored = decode_catalog(earlier_version).value();
  restored.revision = read_catalog().revision + 1;
  restored.tables["t"] = read_catalog().tables.at("t");
  replace_object(key, encode_catalog(restored, 1));
  EXPECT_THAT(repair().catalog_damage, HasSubstr("table=kept"));
}

TEST_F(CatalogRepairTest, ReleasedNameIsNoDamageAndDoesNotReturn) {
  ASSERT_TRUE(commit(*writer, {DropOperation{"kept", "1"}}));
  time.run_for(25min);
  ASSERT_FALSE(read_catalog().tables.contains("kept"));
  EXPECT_THAT(check_pool().problems, IsEmpty());
  replace_object(key);
  repair();
  EXPECT_FALSE(read_catalog().tables.contains("kept"));
}

TEST_F(CatalogRepairTest, StoppedMemberMountsAfterTheRepair) {
  for (Process* process : {writer, other, &follower}) stop(*process);
  replace_object(key);
  repair();
  insert(start_live_member("other"), "3", 3);
}

}  // namespace
}  // namespace blobpool
