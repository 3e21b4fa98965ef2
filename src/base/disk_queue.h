#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "blobpool/task.h"
#include "blobpool/time.h"

namespace blobpool {

/// A cache read that takes longer than nearly every GET counts as a miss.
inline constexpr Duration kCacheReadTimeout = 250ms;

/// Runs the calls that block on a local disk on threads of their own, so that a slow or blocked
/// disk delays nothing else. A call can outlive its caller and the queue, so its function must own
/// all that it uses. Thread-safe.
class DiskQueue {
 public:
  /// Without threads, a call runs inside its caller, as virtual time requires.
  explicit DiskQueue(std::size_t thread_count = 0);
  DiskQueue(const DiskQueue&) = delete;
  DiskQueue& operator=(const DiskQueue&) = delete;
  /// Abandons the threads that are blocked.
  ~DiskQueue();

  /// Returns nullopt after `timeout`, or once the queue is closed.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<std::optional<Value>> run_call(Function function, Duration timeout = Duration::max()) {
    if (threads_.empty()) co_return function();
    const auto result = std::make_shared<std::optional<Value>>();
    Call call = [result, function = std::move(function)]() mutable { result->emplace(function()); };
    if (!co_await wait_for_call(std::move(call), timeout)) co_return std::nullopt;
    co_return std::move(*result);
  }

  /// As run_call(), but returns nullopt at once while the disk is stalled.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<std::optional<Value>> try_call(Function function, Duration timeout) {
    if (is_stalled()) co_return std::nullopt;
    co_return co_await run_call(std::move(function), timeout);
  }

  /// Starts a call that nobody awaits.
  void post_call(std::move_only_function<void()> call);

  /// True while a call that has timed out is still queued or running.
  [[nodiscard]] bool is_stalled() const;
  /// Ends every pending and future wait.
  void close();

 private:
  using Call = std::move_only_function<void()>;
  struct Job;
  struct State;

  Task<bool> wait_for_call(Call call, Duration timeout);

  const std::shared_ptr<State> state_;
  std::vector<std::thread> threads_;
};

}  // namespace blobpool
