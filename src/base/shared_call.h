#pragma once

#include <functional>
#include <optional>

#include "base/concurrency.h"

namespace blobpool {

/// Runs a function for many callers, one execution at a time. Each caller gets the result of an
/// execution that began after its call. It must outlive the runtime's tasks.
class SharedCall {
 public:
  SharedCall(Runtime& runtime, std::function<Task<Status>()> function)
      : runtime_(runtime), function_(std::move(function)) {}

  /// Fails with `overloaded` at `deadline`, which does not end the execution.
  Task<Status> request_execution(TimePoint deadline);

 private:
  Task<> run_executions();

  Runtime& runtime_;
  std::function<Task<Status>()> function_;
  std::optional<Future<Status>> next_result_;
  bool is_running_ = false;
};

}  // namespace blobpool
