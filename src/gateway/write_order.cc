#include "gateway/write_order.h"

#include <boost/asio/steady_timer.hpp>

namespace blobpool::gateway {

// Preconditions run on one thread, so only `overwritten_number` has concurrent writers.
bool WriteOrder::Ticket::try_apply() const {
  if (key_->applied_number > number_) return false;
  key_->applied_number = number_;
  return true;
}

void WriteOrder::Ticket::end_commit(bool has_overwritten) const {
  std::uint64_t previous = key_->overwritten_number;
  while (has_overwritten && previous < number_ &&
         !key_->overwritten_number.compare_exchange_weak(previous, number_)) {
  }
  --key_->pending_commit_count;
}

Task<bool> WriteOrder::Ticket::wait_until_overwritten() const {
  // A small fraction of a commit's latency.
  constexpr Duration kPollInterval = 2ms;
  asio::steady_timer timer(co_await asio::this_coro::executor);
  while (key_->pending_commit_count > 0 && key_->overwritten_number < number_) {
    timer.expires_after(kPollInterval);
    co_await timer.async_wait(asio::use_awaitable);
  }
  co_return key_->overwritten_number > number_;
}

WriteOrder::Arrival::Arrival(WriteOrder& order) : order_(order) {
  const std::scoped_lock lock(order_.mutex_);
  number_ = ++order_.last_number_;
  order_.arrivals_.try_emplace(number_);
}

WriteOrder::Arrival::~Arrival() {
  KeyStates retained;  // Released after the lock, which their deleter takes.
  const std::scoped_lock lock(order_.mutex_);
  retained = std::move(order_.arrivals_.extract(number_).mapped());
}

WriteOrder::Ticket WriteOrder::Arrival::take_ticket(const s3::ObjectName& name) const {
  const std::scoped_lock lock(order_.mutex_);
  std::shared_ptr<KeyState> key = order_.keys_[name].lock();
  if (!key) {
    key.reset(new KeyState, [&order = order_, name](KeyState* state) {
      const std::unique_ptr<KeyState> owned(state);
      const std::scoped_lock erase_lock(order.mutex_);
      const auto entry = order.keys_.find(name);
      if (entry != order.keys_.end() && entry->second.expired()) order.keys_.erase(entry);
    });
    order_.keys_[name] = key;
  }
  for (auto& [number, retained] : order_.arrivals_) {
    if (number < number_) retained.push_back(key);
  }
  return {std::move(key), number_};
}

}  // namespace blobpool::gateway
