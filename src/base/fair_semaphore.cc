#include "base/fair_semaphore.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/post.hpp>

namespace blobpool {

Task<std::optional<Semaphore::Permit>> FairSemaphore::acquire(std::string_view key,
                                                              std::uint64_t units,
                                                              TimePoint deadline) {
  KeyQueue& queue = queues_.try_emplace(key, runtime_, quantum_).first->second;
  ++queue.waiter_count;
  ++waiter_count_;
  const absl::Cleanup leave_queue = [&] {
    --waiter_count_;
    if (--queue.waiter_count == 0) queues_.erase(key);
  };
  const std::optional<Semaphore::Permit> gate_permit = co_await queue.gate.acquire(units, deadline);
  if (!gate_permit) co_return std::nullopt;
  co_await asio::post(runtime_.get_executor(), asio::use_awaitable);
  co_return co_await units_.acquire(units, deadline);
}

std::optional<Semaphore::Permit> FairSemaphore::try_acquire(std::string_view key,
                                                            std::uint64_t units) {
  return queues_.contains(key) ? std::nullopt : units_.try_acquire(units);
}

std::size_t FairSemaphore::get_waiter_count(std::string_view key) const {
  const auto queue = queues_.find(key);
  return queue == queues_.end() ? 0 : queue->second.waiter_count;
}

}  // namespace blobpool
