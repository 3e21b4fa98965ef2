#include "clickhouse/sql/view_links.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "clickhouse/promotion/view_graph.h"

namespace blobpool::clickhouse {
namespace {

using testing::ElementsAre;

std::string format_view(std::string_view clauses, std::string_view query) {
  return fmt::format("ATTACH MATERIALIZED VIEW _ UUID 'u'{}\n(\n    `a` UInt8\n)\nAS {}\n", clauses,
                     query);
}

TEST(ViewLinks, SourceIsTheLeftmostTableOfTheFirstSelect) {
  const std::map<std::string, std::optional<TableName>> sources_by_query{
      {"SELECT a\nFROM d.s\nINNER JOIN d.other USING (a)", TableName{"d", "s"}},
      {"SELECT (\n    SELECT 1\n    FROM d.other\n) AS a\nFROM\n(\n    SELECT a\n    FROM d.s\n)",
       TableName{"d", "s"}},
      {"WITH\n    c AS\n    (\n        SELECT *\n        FROM d.s\n    )\nSELECT a\nFROM\nc",
       TableName{"d", "s"}},
      {"SELECT a IS DISTINCT FROM s.b AS a\nFROM `d.e`.`s\\`\\n\\\\n`",
       TableName{"d.e", "s`\n\\n"}},
      {"WITH RECURSIVE c AS (SELECT 1\nFROM c)\nSELECT a\nFROM c", std::nullopt},
      {"SELECT number AS a\nFROM numbers(1)", std::nullopt},
      {"SELECT 1", std::nullopt}};
  for (const auto& [query, source] : sources_by_query) {
    EXPECT_EQ(parse_view_links(format_view(" TO d.t", query), "d").value().source, source) << query;
  }
}

TEST(ViewLinks, TargetIsNamedOrInner) {
  const ViewLinks inner =
      parse_view_links(format_view(" TO INNER UUID 'i'", "SELECT 1"), "d").value();
  EXPECT_EQ(inner.target, TableName("d", ".inner_id.u"));
  EXPECT_TRUE(inner.has_inner_table);

  const ViewLinks refreshed =
      parse_view_links(format_view("\nREFRESH EVERY 1 HOUR TO e.t", "SELECT a\nFROM d.s"), "d")
          .value();
  EXPECT_EQ(refreshed.target, TableName("e", "t"));
  EXPECT_EQ(refreshed.source, std::nullopt);
  EXPECT_EQ(refreshed.refresh_table, TableName("e", ".tmp.inner_id.u"));
  EXPECT_FALSE(parse_view_links("ATTACH VIEW _ UUID 'u'\nAS SELECT a\nFROM d.s", "d"));
}

TEST(ViewGraph, OrdersChainsAndToleratesCycles) {
  ViewGraph graph;
  graph.add_definition("d.ab", format_view(" TO d.b", "SELECT a\nFROM d.a"));
  graph.add_definition("d.bc", format_view(" TO d.c", "SELECT a\nFROM d.b"));
  graph.add_definition("d.xx", format_view(" TO d.x", "SELECT a\nFROM d.x"));
  EXPECT_THAT(graph.sort_targets_first(graph.list_connected_tables({"d.b"})),
              ElementsAre("d.c", "d.bc", "d.b", "d.ab", "d.a"));
  EXPECT_THAT(graph.list_connected_tables({"d.c"}, {"d.ab"}), ElementsAre("d.b", "d.bc", "d.c"));
  EXPECT_THAT(graph.sort_targets_first({"d.x", "d.xx"}), ElementsAre("d.xx", "d.x"));
  EXPECT_TRUE(graph.has_dependent_view("d.b"));
  EXPECT_FALSE(graph.has_dependent_view("d.c"));
}

}  // namespace
}  // namespace blobpool::clickhouse
