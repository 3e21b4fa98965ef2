#pragma once

#include <atomic>

#include "blobpool/failover.h"
#include "clickhouse/promotion/promotion_plan.h"

namespace blobpool::clickhouse {

/// Thread-safe.
class ClickHouseEngine final : public FailoverEngine {
 public:
  void set_state(EngineState state) { state_ = state; }
  [[nodiscard]] EngineState get_state() const override { return state_; }
  Task<Result<PromotionOptions>> plan_failover(Member& member, std::string old_writer,
                                               PromotionOptions options) override {
    return exclude_immovable_tables(member, std::move(old_writer), std::move(options));
  }

 private:
  std::atomic<EngineState> state_ = EngineState::starting;
};

}  // namespace blobpool::clickhouse
