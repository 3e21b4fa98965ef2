#pragma once

#include <functional>
#include <type_traits>

#include "base/retry.h"
#include "blobpool/maintenance.h"
#include "gc/tuning.h"
#include "pool/pool.h"

namespace blobpool::gc {

/// Round `generation` frees what was last seen before this generation.
constexpr Generation get_window_start(Generation generation) {
  return std::max(generation, kEvidenceWindow) - kEvidenceWindow;
}

/// True if an object is corrupt or missing, so that no retry helps.
bool is_damage_error(const Error& error);
/// True for damage, and for an intact object of a newer format.
bool is_unreadable_error(const Error& error);

/// For a single request, as opposed to a Job's.
RequestOptions make_request_options(Pool& pool,
                                    RequestClass request_class = RequestClass::metadata);

struct JobOptions {
  /// An error ends the job at its next request.
  std::function<Status()> check_active;
  ProgressObserver observe_progress;
  /// Replaces the timeout of send_request().
  std::optional<Duration> request_timeout;
  /// If set, send_request() reports each timeout to it, and continues to wait for the store.
  std::function<void(const Error&)> observe_timeout;
};

/// The context of one long operation, such as a round or a check: its priority, its cancellation
/// and its progress.
class Job {
 public:
  Job(Pool& pool, const CollectorTuning& tuning, JobOptions options = {})
      : pool_(pool), tuning_(tuning), options_(std::move(options)) {}

  [[nodiscard]] Pool& get_pool() const { return pool_; }
  [[nodiscard]] Runtime& get_runtime() const { return pool_.get_runtime(); }
  [[nodiscard]] const CollectorTuning& get_tuning() const { return tuning_; }
  [[nodiscard]] Status check_active() const;

  template <typename Function>
  auto offload(Function function) const {
    return get_runtime().offload(std::move(function), WorkerPool::background);
  }

  /// Freeing a large buffer takes tens of milliseconds, which the runtime's thread cannot spare.
  template <typename Buffer>
  Task<> free_buffer(Buffer buffer) const {
    co_await offload([&] { const Buffer freed = std::move(buffer); });
  }

  void begin_phase(std::string phase, std::uint64_t total_count = 0);
  void add_progress(std::uint64_t done_count);

  /// For a call that makes many requests: each is then bounded by the scheduler's own timeout.
  static constexpr RequestOptions kBulkOptions{RequestClass::background};

  /// Returns `co_await send(options)`, a Result. The scheduler gives a request up when its retry
  /// budget is exhausted; a job of millions of requests waits for the store instead, for a while.
  template <typename Send>
  auto send_request(Send send) -> std::invoke_result_t<Send, RequestOptions> {
    using Attempt = std::invoke_result_t<Send, RequestOptions>;
    while (true) {
      RequestOptions options = make_request_options(pool_, RequestClass::background);
      if (options_.request_timeout)
        options.deadline = get_runtime().get_time() + *options_.request_timeout;
      auto result =
          co_await retry_operation(get_runtime(), {.deadline = options.deadline}, [&]() -> Attempt {
            CO_RETURN_IF_ERROR(check_active());
            co_return co_await send(options);
          });
      if (result || !should_retry_error(result.error())) co_return result;
      options_.observe_timeout(result.error());
    }
  }

 private:
  [[nodiscard]] bool should_retry_error(const Error& error) const {
    return options_.observe_timeout && error.is_transient() && !is_damage_error(error);
  }

  Pool& pool_;
  const CollectorTuning& tuning_;
  JobOptions options_;
  Progress progress_;
};

}  // namespace blobpool::gc
