#pragma once

#include "blobpool/failover.h"

namespace blobpool::testing {

/// An engine whose state the test sets, and all of whose tables can move.
struct FakeEngine final : FailoverEngine {
  [[nodiscard]] EngineState get_state() const override { return state; }
  Task<Result<PromotionOptions>> plan_failover(Member& /*member*/, std::string /*old_writer*/,
                                               PromotionOptions options) override {
    co_return options;
  }

  EngineState state = EngineState::current;
};

}  // namespace blobpool::testing
