#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "blobpool/failover.h"
#include "clickhouse/promotion/promotion_plan.h"

namespace blobpool::clickhouse {

/// Thread-safe.
class ClickHouseEngine final : public FailoverEngine {
 public:
  void set_state(EngineState state) { state_ = state; }
  [[nodiscard]] EngineState get_state() const override { return state_; }
  void set_failure_time(std::optional<TimePoint> time) {
    const std::scoped_lock lock(mutex_);
    failure_time_ = time;
  }
  [[nodiscard]] std::optional<Duration> get_time_since_failure() const override {
    const std::scoped_lock lock(mutex_);
    return failure_time_.transform([](TimePoint time) { return get_boot_time() - time; });
  }
  void set_table_writable(const std::string& pool_table, bool is_writable) {
    const std::scoped_lock lock(mutex_);
    writable_tables_.erase(pool_table);
    if (is_writable) writable_tables_.insert(pool_table);
  }
  [[nodiscard]] std::set<std::string> list_writable_tables() const override {
    const std::scoped_lock lock(mutex_);
    return writable_tables_;
  }
  /// A failover leaves an excluded table with its writer.
  void set_table_excluded(const std::string& pool_table, bool is_excluded) {
    const std::scoped_lock lock(mutex_);
    excluded_tables_.erase(pool_table);
    if (is_excluded) excluded_tables_.insert(pool_table);
  }
  Task<Result<PromotionOptions>> plan_failover(Member& member, std::string old_writer,
                                               PromotionOptions options) override {
    const std::scoped_lock lock(mutex_);
    options.excluded_tables.insert_range(excluded_tables_);
    return exclude_immovable_tables(member, std::move(old_writer), std::move(options));
  }

 private:
  std::atomic<EngineState> state_ = EngineState::starting;
  mutable std::mutex mutex_;
  std::optional<TimePoint> failure_time_;
  std::set<std::string> writable_tables_;
  std::set<std::string> excluded_tables_;
};

}  // namespace blobpool::clickhouse
