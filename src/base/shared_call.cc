#include "base/shared_call.h"

namespace blobpool {

Task<Status> SharedCall::request_execution(TimePoint deadline) {
  const Future<Status> result = next_result_ ? *next_result_ : next_result_.emplace(runtime_);
  if (!std::exchange(is_running_, true)) runtime_.spawn(run_executions());
  if (co_await result.wait(deadline)) co_return result.get_value();
  co_return make_error(ErrorCode::overloaded, "the request has reached its timeout");
}

Task<> SharedCall::run_executions() {
  while (const std::optional<Future<Status>> result = std::exchange(next_result_, std::nullopt))
    result->set_value(co_await function_());
  is_running_ = false;
}

}  // namespace blobpool
