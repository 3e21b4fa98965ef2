#include "base/concurrency.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/asio/post.hpp>

namespace blobpool {

Task<Status> run_in_parallel(Runtime& runtime, std::size_t count, std::size_t max_concurrency,
                             std::function<Task<Status>(std::size_t)> function) {
  if (count == 0) co_return Status();
  if (count == 1) co_return co_await function(0);

  Status status;
  std::size_t next_index = 0;
  std::size_t worker_count = std::min(count, max_concurrency);
  asio::any_completion_handler<void()> resume_caller;
  const auto run_worker = [&]() -> Task<> {
    const absl::Cleanup finish_worker = [&] {
      if (--worker_count > 0) return;
      asio::post(runtime.get_executor(),
                 [resume = std::move(resume_caller)]() mutable { std::move(resume)(); });
    };
    while (status && next_index < count) {
      Status call_status = co_await function(next_index++);
      if (status) status = std::move(call_status);
    }
  };
  // Runtime::stop() must not end this wait, because the workers use this frame.
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(
      [&](auto handler) {
        resume_caller = std::move(handler);
        for (std::size_t index = 0; index < worker_count; ++index) runtime.spawn(run_worker());
      },
      asio::use_awaitable);
  if (runtime.is_stopped()) throw RuntimeStopped();
  co_return status;
}

struct Semaphore::Waiter {
  std::uint64_t units;
  Condition served;
  std::optional<Permit> permit;
};

Semaphore::Permit::Permit(Semaphore& semaphore, std::uint64_t units)
    : semaphore_(&semaphore), units_(units) {
  semaphore.used_units_ += units;
}

Semaphore::Permit::~Permit() {
  if (semaphore_ == nullptr) return;
  semaphore_->used_units_ -= units_;
  semaphore_->serve_waiters();
}

Semaphore::Permit Semaphore::Permit::split(std::uint64_t units) {
  Permit part;
  part.semaphore_ = semaphore_;
  part.units_ = std::min(units, get_units());
  units_ -= part.units_;
  return part;
}

void Semaphore::Permit::merge(Permit other) {
  if (other.semaphore_ == nullptr) return;
  BLOBPOOL_ASSERT(semaphore_ == nullptr || semaphore_ == other.semaphore_);
  units_ = get_units() + other.units_;
  semaphore_ = std::exchange(other.semaphore_, nullptr);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(std::uint64_t units) {
  if (!waiters_.empty() || !has_capacity(units)) return std::nullopt;
  return Permit(*this, units);
}

Task<std::optional<Semaphore::Permit>> Semaphore::acquire(std::uint64_t units, TimePoint deadline) {
  if (std::optional<Permit> permit = try_acquire(units)) co_return permit;
  Waiter waiter{units, Condition(runtime_)};
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  const absl::Cleanup leave_queue = [&] {
    if (waiter.permit) return;
    waiters_.erase(position);
    serve_waiters();
  };
  if (!co_await waiter.served.wait_until([&] { return waiter.permit.has_value(); }, deadline)) {
    co_return std::nullopt;
  }
  co_return *std::move(waiter.permit);
}

// If each waiter woke its successor instead, only one would be served per pass through the
// executor's queue, which is longest when the most are waiting.
void Semaphore::serve_waiters() {
  while (!waiters_.empty() && has_capacity(waiters_.front()->units)) {
    Waiter& waiter = *waiters_.front();
    waiters_.pop_front();
    waiter.permit = Permit(*this, waiter.units);
    waiter.served.notify_one();
  }
}

Task<> Backoff::wait(TimePoint deadline) {
  const Duration delay = runtime_.get_random().add_jitter(delay_);
  delay_ = std::min(2 * delay_, max_delay_);
  return runtime_.sleep_until(std::min(runtime_.get_time() + delay, deadline));
}

}  // namespace blobpool
