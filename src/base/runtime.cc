#include "base/runtime.h"

#include <boost/asio/post.hpp>

#include "base/errors.h"

namespace blobpool {

Runtime::Runtime(Executor executor, Clock& clock, RandomGenerator& random,
                 std::optional<Executor> worker_executor,
                 std::optional<Executor> background_executor)
    : executor_(std::move(executor)),
      worker_executor_(std::move(worker_executor).value_or(executor_)),
      background_executor_(std::move(background_executor).value_or(worker_executor_)),
      clock_(clock),
      random_(random) {}

Runtime::~Runtime() { clock_.set_alarm(kNoDeadline, {}); }

void Runtime::spawn(Task<> task) {
  ++task_count_;
  // co_spawn alone would start the task inside the caller.
  asio::post(executor_, [this, task = std::move(task)]() mutable {
    asio::co_spawn(executor_, std::move(task), [this](const std::exception_ptr& exception) {
      --task_count_;
      try {
        if (exception) std::rethrow_exception(exception);
      } catch (const RuntimeStopped&) {
        BLOBPOOL_ASSERT(is_stopped_);
      }
    });
  });
}

Task<> Runtime::sleep_until(TimePoint time) { co_await suspend_until(time, nullptr); }

void Runtime::stop() {
  is_stopped_ = true;
  while (!waiters_.empty()) resume_waiter(*waiters_.begin());
  alarm_time_ = kNoDeadline;
  clock_.set_alarm(kNoDeadline, {});
}

Task<bool> Runtime::suspend_until(TimePoint deadline, WaiterList* list) {
  if (is_stopped_) throw RuntimeStopped();
  Waiter waiter;
  waiter.deadline = deadline;
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(
      [&](auto handler) {
        waiter.handler = std::move(handler);
        waiters_.insert(waiter);
        if (list != nullptr) list->push_back(waiter);
        update_alarm();
      },
      asio::use_awaitable);
  if (is_stopped_) throw RuntimeStopped();
  co_return waiter.is_notified;
}

void Runtime::resume_waiter(Waiter& waiter) {
  waiter.boost::intrusive::list_base_hook<AutoUnlink>::unlink();
  waiter.boost::intrusive::set_base_hook<AutoUnlink>::unlink();
  asio::post(executor_, [handler = std::move(waiter.handler)]() mutable { std::move(handler)(); });
}

void Runtime::resume_expired_waiters() {
  const TimePoint now = get_time();
  while (!waiters_.empty() && waiters_.begin()->deadline <= now) resume_waiter(*waiters_.begin());
  alarm_time_ = kNoDeadline;
  update_alarm();
}

// An alarm that is too early is harmless, so it is moved only towards the present.
void Runtime::update_alarm() {
  if (waiters_.empty() || waiters_.begin()->deadline >= alarm_time_) return;
  alarm_time_ = waiters_.begin()->deadline;
  clock_.set_alarm(alarm_time_, [this] { resume_expired_waiters(); });
}

void Condition::notify_one() {
  if (waiters_.empty()) return;
  waiters_.front().is_notified = true;
  runtime_.resume_waiter(waiters_.front());
}

void Condition::notify_all() {
  while (!waiters_.empty()) notify_one();
}

}  // namespace blobpool
