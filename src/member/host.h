#pragma once

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <functional>
#include <memory>

#include "base/io_threads.h"
#include "base/runtime.h"
#include "store/s3/s3_store.h"

namespace blobpool {

/// Long enough for a short outage, and short enough for a wrong endpoint.
inline constexpr Duration kCommandOpenTimeout = 10s;

/// The real environment of a runtime: its thread, worker and I/O threads, the system clock and the
/// S3 client. Call stop() before destroying the objects that the runtime's tasks use.
class Host {
 public:
  static Result<std::unique_ptr<Host>> create(const StoreOptions& store_options);
  Host();
  ~Host() { stop(); }

  Runtime& get_runtime() { return runtime_; }
  IoThreads& get_io_threads() { return io_threads_; }
  /// Makes one attempt per call: put a RequestScheduler in front of it.
  S3Store& get_store() { return *store_; }

  /// Runs `function`, which returns a Task of a Result, on the runtime's thread, and blocks the
  /// calling thread until it has finished.
  template <typename Function>
  auto run(Function function) {
    std::optional<typename std::invoke_result_t<Function>::value_type> result;
    asio::co_spawn(
        runtime_.get_executor(),
        [&]() -> Task<> { result.emplace(co_await runtime_.call(function())); }, asio::use_future)
        .get();
    return *std::move(result);
  }

  /// Stops the runtime, blocks until its tasks have ended, and ends all threads.
  void stop();

 private:
  IoThreads runtime_thread_;
  IoThreads io_threads_;
  asio::thread_pool workers_;
  asio::thread_pool background_workers_;
  std::unique_ptr<Clock> clock_;
  SystemRandomGenerator random_;
  Runtime runtime_;
  std::unique_ptr<S3Store> store_;
  bool is_stopped_ = false;
};

}  // namespace blobpool
