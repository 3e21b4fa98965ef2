#pragma once

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <string>
#include <thread>

#include "blobpool/task.h"

namespace blobpool {

/// Event loops with one thread each. Destruction stops them and joins the threads.
class IoThreads {
 public:
  IoThreads(std::size_t thread_count, const std::string& thread_name);
  IoThreads(const IoThreads&) = delete;
  IoThreads& operator=(const IoThreads&) = delete;
  ~IoThreads() { stop(); }

  /// Returns the executors in rotation. Thread-safe.
  Executor get_next_executor();
  [[nodiscard]] std::size_t get_thread_count() const { return loops_.size(); }
  void stop();

 private:
  struct Loop {
    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
    std::thread thread;
  };
  std::deque<Loop> loops_;
  std::atomic<std::size_t> next_index_ = 0;
};

}  // namespace blobpool
