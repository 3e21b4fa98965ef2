#include "clickhouse/sql/classifier.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "clickhouse/sql/mutation_file.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kTable = "ATTACH TABLE _ UUID 'u'\n(\n    `a` UInt8\n)\nENGINE = ";
constexpr std::string_view kDatabase = "ATTACH DATABASE _ UUID 'u'\nENGINE = ";

void expect_placement(Placement expected, std::string_view prefix,
                      std::initializer_list<std::string_view> suffixes) {
  for (const std::string_view suffix : suffixes) {
    const Classification result = classify_definition(fmt::format("{}{}\n", prefix, suffix));
    EXPECT_EQ(result.placement, expected) << suffix << ": " << result.reason;
    EXPECT_EQ(result.reason.empty(), expected == Placement::pool) << suffix;
  }
}

TEST(ClassifierTest, TablesInThePool) {
  expect_placement(
      Placement::pool, kTable,
      {"MergeTree\nORDER BY a\nSETTINGS index_granularity = 8192",
       "ReplacingMergeTree(a)\nORDER BY SETTINGS\nSETTINGS disk = 'blobpool'",
       "MergeTree\nORDER BY a\nCOMMENT '\\nSETTINGS disk = \\'default\\''",
       "Log\nSETTINGS disk = 'blobpool'", "`Null`", "Distributed('c', 'd', 't', f(a, a, a))"});
}

TEST(ClassifierTest, LocalTables) {
  expect_placement(Placement::local, kTable,
                   {"MergeTree\nORDER BY a\nSETTINGS storage_policy = 'tiered', unknown = 1",
                    "MergeTree\nORDER BY a\nSETTINGS disk = 'blobpool', disk = 'default'",
                    "MergeTree\nORDER BY a\nSETTINGS disk = disk(disk = 'blobpool')",
                    "ReplicatedMergeTree('/a', 'b')\nORDER BY a\nSETTINGS disk = 'default'",
                    "Set\nSETTINGS persistent = false", "File('CSV', 'a.csv')", "Memory"});
  expect_placement(Placement::local, "ATTACH TABLE _ UUID 'u'\n(\n a UInt8\n)", {" AS numbers(1)"});
}

TEST(ClassifierTest, RefusedTables) {
  expect_placement(
      Placement::refused, kTable,
      {"FutureMergeTree\nORDER BY a", "MergeTree(day, a, 8192)",
       "ReplicatedMergeTree('/a', 'b')\nORDER BY a", "MergeTree\nORDER BY a\nUNIQUE KEY a",
       "MergeTree\nORDER BY a\nSETTINGS unknown = 1",
       "MergeTree\nORDER BY a\nSETTINGS disk = 'blobpool_view_3'", "Log\nCOMMENT ' disk = '",
       "File('a,b')", "Distributed('c', 'd', 't', a, 'blobpool')", "TimeSeries", "MergeTree("});
}

TEST(ClassifierTest, MaterializedViewHasThePlacementOfItsInnerTable) {
  constexpr std::string_view kView =
      "ATTACH MATERIALIZED VIEW _ UUID 'u' TO INNER UUID 'i'\n(\n a UInt8\n)\nENGINE = ";
  expect_placement(Placement::pool, kView,
                   {"MergeTree\nORDER BY a\nAS SELECT a\nFROM d.t\nSETTINGS max_threads = 1"});
  expect_placement(Placement::local, kView, {"Memory\nAS SELECT 1"});
  EXPECT_EQ(classify_definition(fmt::format("{}Memory", kView)).uuid, "u");
}

TEST(ClassifierTest, Databases) {
  expect_placement(Placement::pool, kDatabase, {"Atomic", "Atomic\nSETTINGS disk = 'blobpool'"});
  expect_placement(Placement::local, kDatabase,
                   {"SQLite('d')", "Atomic\nSETTINGS disk = 'blobpool_local'"});
  expect_placement(
      Placement::refused, kDatabase,
      {"Memory", "Atomic\nSETTINGS disk = 'default'", "Atomic\nSETTINGS disk = disk(type = local)",
       "Ordinary\nSETTINGS disk = 'blobpool_local'",
       "Atomic\nSETTINGS disk = 'blobpool_local', disk = 'default'"});
  expect_placement(Placement::refused, kDatabase,
                   {"Ordinary", "Replicated('/a')", "Atomic\nSETTINGS lazy_load_tables = 1"});
}

TEST(ClassifierTest, ReasonOmitsCredentials) {
  for (const char* engine : {"MergeTree\nSETTINGS disk = disk(key = 'secret')", "S3('secret')"}) {
    EXPECT_THAT(classify_definition(fmt::format("{}{}", kTable, engine)).reason,
                ::testing::Not(::testing::HasSubstr("secret")));
  }
}

TEST(MutationFileTest, OnlyACommandThatRenamesOrDropsAColumnChangesTheSchema) {
  const auto is_schema_change = [](std::string_view commands) {
    return is_schema_mutation(fmt::format("format version: 1\ncommands: {}\n", commands));
  };
  EXPECT_TRUE(is_schema_change("(RENAME COLUMN a TO b)"));
  EXPECT_TRUE(is_schema_change(R"((UPDATE a = \'\\\')\' WHERE 1), (DROP COLUMN b))"));
  EXPECT_FALSE(is_schema_change("(MATERIALIZE INDEX `DROP COLUMN`), (CLEAR COLUMN a)"));
  EXPECT_FALSE(is_schema_change(R"((MODIFY COLUMN a Enum8(\'DROP COLUMN\' = 1)))"));
}

}  // namespace
}  // namespace blobpool::clickhouse
