#include "gateway/write_order.h"

#include <boost/asio/steady_timer.hpp>

#include "base/errors.h"

namespace blobpool::gateway {

// Preconditions run on one thread, so only `overwritten_number` has concurrent writers.
bool WriteOrder::Ticket::try_apply() const {
  if (is_superseded()) return false;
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
  order_.arrival_numbers_.insert(number_);
}

WriteOrder::Arrival::~Arrival() {
  KeyStates removed;
  const std::scoped_lock lock(order_.mutex_);
  order_.arrival_numbers_.erase(number_);
  removed = order_.remove_unneeded_keys();
}

Result<WriteOrder::Ticket> WriteOrder::Arrival::take_ticket(const s3::ObjectName& name) const {
  KeyStates removed;
  const std::scoped_lock lock(order_.mutex_);
  if (!order_.arrival_numbers_.contains(number_)) {
    return make_error(ErrorCode::overloaded,
                      "more than {} writes arrived during the request's body",
                      kMaxRetainedKeyCount);
  }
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
  order_.retained_keys_.emplace_back(number_, key);
  removed = order_.remove_unneeded_keys();
  return Ticket(std::move(key), number_);
}

WriteOrder::KeyStates WriteOrder::remove_unneeded_keys() {
  KeyStates removed;
  for (; !retained_keys_.empty(); retained_keys_.pop_front()) {
    auto& [number, key] = retained_keys_.front();
    const auto first_later_arrival = arrival_numbers_.lower_bound(number);
    const bool is_needed = first_later_arrival != arrival_numbers_.begin();
    if (is_needed && retained_keys_.size() <= kMaxRetainedKeyCount) break;
    arrival_numbers_.erase(arrival_numbers_.begin(), first_later_arrival);
    removed.push_back(std::move(key));
  }
  return removed;
}

}  // namespace blobpool::gateway
