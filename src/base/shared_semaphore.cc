#include "base/shared_semaphore.h"

#include "base/notification.h"

namespace blobpool {

struct SharedSemaphore::Waiter {
  std::uint64_t units = 0;
  Notification served;
  Permit permit;
};

void SharedSemaphore::Releaser::operator()(SharedSemaphore* semaphore) const {
  const std::scoped_lock lock(semaphore->mutex_);
  semaphore->used_units_ -= units;
  semaphore->serve_waiters();
}

SharedSemaphore::Permit SharedSemaphore::try_acquire(std::uint64_t units) {
  const std::scoped_lock lock(mutex_);
  return waiters_.empty() ? take_units(units) : nullptr;
}

Task<SharedSemaphore::Permit> SharedSemaphore::acquire(std::uint64_t units, Duration timeout) {
  Waiter waiter{.units = units};
  std::unique_lock lock(mutex_);
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  serve_waiters();
  if (!waiter.permit) {
    lock.unlock();
    co_await waiter.served.wait(timeout);
    lock.lock();
  }
  if (!waiter.permit) {
    waiters_.erase(position);
    serve_waiters();
  }
  co_return std::move(waiter.permit);
}

SharedSemaphore::Permit SharedSemaphore::take_units(std::uint64_t units) {
  if (capacity_ == 0 || (used_units_ > 0 && used_units_ + units > capacity_)) return nullptr;
  used_units_ += units;
  return {this, Releaser{units}};
}

void SharedSemaphore::serve_waiters() {
  for (; !waiters_.empty(); waiters_.pop_front()) {
    Waiter& waiter = *waiters_.front();
    waiter.permit = take_units(waiter.units);
    if (!waiter.permit) return;
    waiter.served.notify();
  }
}

}  // namespace blobpool
