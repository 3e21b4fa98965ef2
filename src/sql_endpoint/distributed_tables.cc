#include "sql_endpoint/distributed_tables.h"

namespace blobpool::sql_endpoint {
namespace {

constexpr Duration kHintLifetime = 10s;
constexpr Duration kRetryInterval = 1s;
constexpr std::size_t kMaxHintCount = 16384;

}  // namespace

bool DistributedTables::get_hint(const clickhouse::TableName& name) {
  if (hints_.size() >= kMaxHintCount) hints_.clear();
  Hint& hint = hints_[name];
  const bool accepts_inserts = hint.accepts_inserts;
  if (runtime_.get_time() >= hint.renewal_time) {
    hint.renewal_time = TimePoint::max();
    runtime_.spawn(renew_hint(name));
  }
  return accepts_inserts;
}

Task<> DistributedTables::renew_hint(clickhouse::TableName name) {
  co_await check_table(std::move(name));
}

Task<bool> DistributedTables::check_table(clickhouse::TableName name) {
  const Result<std::string> output = co_await connection_.run_statement(
      fmt::format("SELECT engine = 'Distributed' AND empty(dependencies_table) FROM system.tables "
                  "WHERE database = {} AND name = {} SETTINGS log_queries = 0 FORMAT TSV",
                  clickhouse::quote_string(name.database), clickhouse::quote_string(name.table)));
  const bool accepts_inserts = output == "1";
  // The table can be newer than this server's state.
  const bool is_known = output && !output->empty();
  hints_[name] = {accepts_inserts,
                  runtime_.get_time() + (is_known ? kHintLifetime : kRetryInterval)};
  co_return accepts_inserts;
}

}  // namespace blobpool::sql_endpoint
