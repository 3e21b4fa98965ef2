#include "clickhouse/agent/rename_barrier.h"

#include <algorithm>
#include <set>

#include "base/log.h"

namespace blobpool::clickhouse {
namespace {

// A query that is planning for longer probably waits for the database's mutex itself.
constexpr Duration kPlanningTimeout = 10ms;
// For the queries that conflict until they end.
constexpr Duration kExecutionTimeout = 1s;
// Failed attempts block a database for at most a third of the time.
constexpr int kPauseToHoldRatio = 2;
constexpr Duration kListingInterval = 100ms;

}  // namespace

Task<Status> RenameBarrier::run_statement(std::string statement, std::string table) {
  while (true) {
    const auto lock = co_await mutex_.acquire(1);
    const Result<bool> is_done = co_await try_statement(statement, table);
    if (is_done && !*is_done) continue;
    conflict_.reset();
    CO_RETURN_IF_ERROR(is_done);
    co_return Status();
  }
}

Task<Result<bool>> RenameBarrier::try_statement(std::string statement, std::string table) {
  if (runtime_.get_time() >= listing_time_ + kListingInterval) {
    CO_RETURN_IF_ERROR(co_await update_queries());
  }
  // On an idle server, the conservative default costs less than a listing of the views.
  ViewUsage usage;
  if (!queries_.empty()) {
    CO_ASSIGN_OR_RETURN(usage, co_await fetch_view_usage(connection_, std::move(table)));
  }
  const auto long_query = std::ranges::find_if(queries_, [&](const RunningQuery& query) {
    return query.age > kExecutionTimeout && can_read_table_name(query, usage);
  });
  if (long_query == queries_.end()) {
    co_return co_await run_held_statement(std::move(statement), usage);
  }
  conflict_ = *long_query;
  co_await runtime_.sleep_for(kListingInterval);
  co_return false;
}

Task<Result<bool>> RenameBarrier::run_held_statement(std::string statement, ViewUsage usage) {
  log_event(LogLevel::debug, "clickhouse_statement", "{}", statement);
  const Future<Result<std::string>> output(runtime_);
  runtime_.spawn([this, output, statement = std::move(statement)]() -> Task<> {
    Result<std::string> result = co_await connection_.run_statement(statement);
    // Ends hold_rename() if the statement has failed before its rename.
    std::ignore = co_await host_.finish_rename(false);
    output.set_value(std::move(result));
  });
  const Result<bool> is_held = co_await host_.hold_rename();
  const TimePoint hold_time = runtime_.get_time();
  Result<bool> is_drained = false;
  if (is_held.value_or(false)) is_drained = co_await drain_queries(usage);
  const Result<bool> is_allowed = co_await host_.finish_rename(is_drained.value_or(false));
  const Duration hold_duration = std::min(runtime_.get_time() - hold_time, kExecutionTimeout);
  co_await output.wait();

  for (const Result<bool>& result : {is_held, is_drained, is_allowed}) CO_RETURN_IF_ERROR(result);
  if (*is_held && !*is_allowed) {
    runtime_.record_probe("clickhouse_rename_postponed");
    co_await runtime_.sleep_for(kPauseToHoldRatio * hold_duration);
    co_return false;
  }
  CO_RETURN_IF_ERROR(output.get_value());
  co_return true;
}

Task<Result<bool>> RenameBarrier::drain_queries(ViewUsage usage) {
  const TimePoint start_time = runtime_.get_time();
  CO_RETURN_IF_ERROR(co_await update_queries());
  // A query that starts later cannot resolve the table.
  std::set<std::string> earlier_ids;
  std::vector<std::string> unbound_ids;
  for (const RunningQuery& query : queries_) {
    earlier_ids.insert(query.id);
    if (query.phase == QueryPhase::unbound) unbound_ids.push_back(query.id);
  }
  while (true) {
    std::vector<RunningQuery> conflicts = queries_;
    std::erase_if(conflicts, [&](const RunningQuery& query) {
      return !earlier_ids.contains(query.id) || !can_read_table_name(query, usage);
    });
    if (!conflicts.empty()) {
      conflict_ = std::ranges::min(conflicts, {}, &RunningQuery::phase);
      const bool is_planning = conflict_->phase == QueryPhase::planning;
      const Duration timeout = is_planning ? kPlanningTimeout : kExecutionTimeout;
      if (runtime_.get_time() >= start_time + timeout) co_return false;
      co_await runtime_.sleep_for(timeout / 100);
    } else if (!unbound_ids.empty()) {
      // A thread can have been preempted between its lookup of the table and its lock.
      CO_RETURN_IF_ERROR(
          co_await schedule_query_threads(connection_, std::exchange(unbound_ids, {})));
    } else {
      co_return true;
    }
    CO_RETURN_IF_ERROR(co_await update_queries());
  }
}

Task<Status> RenameBarrier::update_queries() {
  CO_ASSIGN_OR_RETURN(queries_, co_await list_running_queries(connection_));
  listing_time_ = runtime_.get_time();
  co_return Status();
}

}  // namespace blobpool::clickhouse
