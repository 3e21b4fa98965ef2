#include "clickhouse/agent/definition.h"

#include <gmock/gmock.h>

#include "base/errors.h"

namespace blobpool::clickhouse {
namespace {

std::string rewrite_statement(std::string_view statement) {
  const Result<Definition> definition = Definition::parse(statement, "d", SourceKind::read_only);
  if (!definition) return std::string(get_error_code_name(definition.error().code));
  return definition->format_statement({"d", "t"}, "local", "view");
}

TEST(SqlTest, QuotesEscapeEveryByteThatCouldEndThem) {
  EXPECT_EQ(quote_identifier("a`b\\'\n\xC3"), R"(`a\x60b\x5C'\x0A\xC3`)");
  EXPECT_EQ(quote_string("a`b\\'"), R"('a`b\x5C\x27')");
}

TEST(SqlTest, BracketsAndQuotesAreOneToken) {
  EXPECT_THAT(split_tokens(R"x(f(a, [')'], `(`) = 'it\'s \\', b_1)x").value(),
              ::testing::ElementsAre("f", "(a, [')'], `(`)", "=", R"('it\'s \\')", ",", "b_1"));
}

TEST(SqlTest, UnbalancedTextIsRefused) {
  for (const char* text : {"(a", "a) (", "'a", "'a\\'", "(')", "'\\"}) {
    EXPECT_TRUE(has_error(split_tokens(text), ErrorCode::invalid_argument)) << text;
  }
}

TEST(DefinitionTest, MergeTreeTableMovesToTheViewDisk) {
  EXPECT_EQ(rewrite_statement("ATTACH TABLE _ UUID 'u'\n(\n    `SETTINGS` UInt8\n)\n"
                              "ENGINE = ReplacingMergeTree(v)\nORDER BY SETTINGS\n"
                              "SETTINGS storage_policy = 'blobpool', merge_workload = 'x, y', "
                              "refresh_parts_interval = 5\nCOMMENT 'SETTINGS {}'\n"),
            "ATTACH TABLE `d`.`t` UUID 'local' (\n    `SETTINGS` UInt8\n)\n"
            "ENGINE = ReplacingMergeTree(v)\nORDER BY SETTINGS\nSETTINGS merge_workload = 'x, y', "
            "non_replicated_deduplication_window = 0, refresh_parts_interval = 0, "
            "max_suspicious_broken_parts = 0, search_orphaned_parts_disks = 'none', "
            "remove_empty_parts = 0, remove_unused_patch_parts = 0, primary_key_lazy_load = 1, "
            "old_parts_lifetime = 0, disk = 'view'\nCOMMENT 'SETTINGS {}'");
}

TEST(DefinitionTest, TtlMovesNeedNoDestination) {
  EXPECT_THAT(
      rewrite_statement("ATTACH TABLE _ UUID 'u'\n(\n a Date\n)\nENGINE = MergeTree\n"
                        "ORDER BY a\nTTL a TO VOLUME 'main', a TO DISK IF EXISTS 'cold', "
                        "a TO DISK 'blobpool'\n"),
      ::testing::HasSubstr("\nTTL a TO VOLUME IF EXISTS 'main', a TO DISK IF EXISTS 'cold', "
                           "a TO DISK IF EXISTS 'blobpool'\n"));
}

TEST(DefinitionTest, MaterializedViewOnlyReadsItsTarget) {
  EXPECT_EQ(
      rewrite_statement("ATTACH MATERIALIZED VIEW _ UUID 'u' TO INNER UUID 'i'\n(\n a UInt8\n)\n"
                        "ENGINE = MergeTree\nORDER BY a\nAS SELECT a\nFROM d.s\n"),
      "ATTACH MATERIALIZED VIEW `d`.`t` UUID 'local' TO `d`.`.inner_id.u`\n(\n a UInt8\n)\n"
      "AS SELECT throwIf(1) FROM `d`.`s`");
  EXPECT_EQ(
      rewrite_statement("ATTACH MATERIALIZED VIEW _ UUID 'u'\nREFRESH EVERY 1 HOUR APPEND TO "
                        "e.`x y`\n(\n a UInt8\n)\nSQL SECURITY NONE\nAS SELECT a\nFROM d.s\n"),
      "ATTACH MATERIALIZED VIEW `d`.`t` UUID 'local' TO e.`x y`\n(\n a UInt8\n)\n"
      "SQL SECURITY NONE\nAS SELECT 1");
}

TEST(DefinitionTest, TableWithRowsOutsideThePoolIsUnsupported) {
  for (const char* engine : {"Memory", "RabbitMQ('broker')", "ReplicatedMergeTree('/a', 'b')",
                             "MergeTree\nSETTINGS storage_policy = 'tiered'",
                             "MergeTree\nSETTINGS disk = disk(a = 1)"}) {
    EXPECT_EQ(rewrite_statement(fmt::format("ATTACH TABLE _ UUID 'u'\n(a)\nENGINE = {}", engine)),
              "unsupported");
  }
}

TEST(DefinitionTest, TruncatedStatementIsRefusedOrRewritten) {
  for (const std::string_view statement :
       {"ATTACH TABLE _ UUID 'u'\n(\n a\n)\nENGINE = MergeTree\nSETTINGS a = 1,\nCOMMENT 'c'",
        "ATTACH MATERIALIZED VIEW _ UUID 'u' TO d.x\n(\n a\n)\nAS SELECT a"}) {
    for (std::size_t size = 0; size < statement.size(); ++size) {
      EXPECT_THAT(rewrite_statement(std::string(statement.substr(0, size))),
                  ::testing::AnyOf("invalid_argument", "unsupported",
                                   ::testing::HasSubstr("`d`.`t` UUID 'local'")));
    }
  }
}

}  // namespace
}  // namespace blobpool::clickhouse
