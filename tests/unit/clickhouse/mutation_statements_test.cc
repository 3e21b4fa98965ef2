#include "clickhouse/agent/mutation_statements.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "support/virtual_time.h"

namespace blobpool::clickhouse {
namespace {

/// A ClickHouse that runs one statement, and has no unfinished mutation.
struct FakeServer final : Connection {
  Task<Result<std::string>> run_statement(std::string statement) override {
    is_cancelled = is_cancelled || statement.starts_with("KILL QUERY");
    if (!statement.contains("formatQuery")) co_return "";
    co_return fmt::format("31\t64\t{}\n", absl::BytesToHexString(running_statement));
  }
  void close() override {}

  std::string running_statement;
  bool is_cancelled = false;
};

bool is_cancelled_by_demotion(std::string statement) {
  testing::VirtualTime time;
  FakeServer server;
  server.running_statement = std::move(statement);
  EXPECT_TRUE(time.run(cancel_mutation_statements(server, {"d", "t"})));
  return server.is_cancelled;
}

TEST(MutationStatementsTest, StatementThatCanWaitForAMutationIsCancelled) {
  for (const char* statement : {
           "DELETE FROM t WHERE id = 1",
           "ALTER TABLE d.t (UPDATE PART = 1 WHERE 1)",
           "ALTER TABLE d.t (DROP COLUMN PART)",
           "ALTER TABLE d.t (CLEAR COLUMN id IN PARTITION 1)",
           "ALTER TABLE d.t (ATTACH PARTITION 1), (DELETE WHERE 1)",
       }) {
    EXPECT_TRUE(is_cancelled_by_demotion(statement)) << statement;
  }
}

TEST(MutationStatementsTest, PartitionStatementIsNotCancelled) {
  for (const char* statement : {
           "ALTER TABLE d.t (ATTACH PARTITION tuple())",
           "ALTER TABLE t (ATTACH PART 'all_1_1_0') SETTINGS alter_sync = 1",
           "ALTER TABLE d.t (MOVE PARTITION 1 TO TABLE d.u), (DROP PARTITION 2)",
       }) {
    EXPECT_FALSE(is_cancelled_by_demotion(statement)) << statement;
  }
}

}  // namespace
}  // namespace blobpool::clickhouse
