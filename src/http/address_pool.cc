#include "http/address_pool.h"

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"
#include "base/random.h"

namespace blobpool::http {
namespace {

// getaddrinfo does not report a record's TTL.
constexpr Duration kResolutionInterval = 5s;
// While no address is usable.
constexpr Duration kMinResolutionInterval = 100ms;
// A resolver may return another subset of the addresses each time, so an absent one is not dead.
constexpr Duration kAddressRetention = 30s;
constexpr Duration kAvoidanceDuration = 30s;

}  // namespace

Result<std::vector<Endpoint>> resolve_with_system(const HostPort& host) {
  using SystemResolver = asio::ip::tcp::resolver;
  asio::io_context context;
  boost::system::error_code error;
  const auto entries = SystemResolver(context).resolve(host.host, std::to_string(host.port),
                                                       SystemResolver::numeric_service, error);
  if (error) return make_error(ErrorCode::storage_unavailable, "{}", error.message());
  return std::vector<Endpoint>(entries.begin(), entries.end());
}

AddressPool::Selection::~Selection() {
  const std::scoped_lock lock(pool_->mutex_);
  if (!has_reply_) --address_->unanswered_count;
}

const Endpoint& AddressPool::Selection::get_endpoint() const { return address_->endpoint; }

bool AddressPool::Selection::should_avoid() const {
  const TimePoint now = get_boot_time();
  const std::scoped_lock lock(pool_->mutex_);
  return now < address_->avoided_until && pool_->has_usable_address(now);
}

void AddressPool::Selection::record_reply() {
  const std::scoped_lock lock(pool_->mutex_);
  if (!std::exchange(has_reply_, true)) --address_->unanswered_count;
  if (address_->avoided_until != kNoDeadline) address_->avoided_until = TimePoint::min();
  pool_->prefers_ipv6_ = address_->endpoint.address().is_v6();
}

void AddressPool::Selection::record_failure() {
  const std::scoped_lock lock(pool_->mutex_);
  address_->avoided_until = std::max(address_->avoided_until, get_boot_time() + kAvoidanceDuration);
}

AddressPool::AddressPool(HostPort host, Resolver resolver)
    : host_(std::move(host)), resolver_(std::move(resolver)) {
  boost::system::error_code error;
  const auto address = asio::ip::make_address(host_.host, error);
  if (error) return;
  store_resolution(std::vector{Endpoint(address, host_.port)});
  resolved_at_ = kNoDeadline;
}

Result<std::unique_ptr<AddressPool::Selection>> AddressPool::select_address(
    std::span<const Endpoint> excluded) {
  const TimePoint now = get_boot_time();
  const std::scoped_lock lock(mutex_);
  start_resolution_if_due(now);
  if (addresses_.empty() && resolution_error_) {
    return make_error(ErrorCode::storage_unavailable, "name resolution failed: {}",
                      resolution_error_->message);
  }
  auto candidates = addresses_ | std::views::filter([&](const auto& address) {
                      return !std::ranges::contains(excluded, address->endpoint);
                    });
  if (candidates.empty()) return nullptr;
  const auto& best = *std::ranges::min_element(candidates, {}, [&](const auto& address) {
    return std::tuple(std::max(address->avoided_until, now),
                      address->endpoint.address().is_v6() != prefers_ipv6_,
                      address->unanswered_count, address->selection_number);
  });
  ++best->unanswered_count;
  best->selection_number = ++selection_count_;
  return std::make_unique<Selection>(shared_from_this(), best);
}

bool AddressPool::has_usable_address(TimePoint now) const {
  return std::ranges::any_of(addresses_,
                             [now](const auto& address) { return address->avoided_until <= now; });
}

void AddressPool::start_resolution_if_due(TimePoint now) {
  const Duration interval = has_usable_address(now) ? kResolutionInterval : kMinResolutionInterval;
  if (now - interval < resolved_at_) return;
  resolved_at_ = kNoDeadline;
  // Detached, because getaddrinfo cannot be interrupted, and must not delay a shutdown.
  std::thread([weak_self = weak_from_this(), resolver = resolver_, host = host_] {
    const Result<std::vector<Endpoint>> endpoints = resolver(host);
    if (const auto self = weak_self.lock()) self->store_resolution(endpoints);
  }).detach();
}

void AddressPool::store_resolution(const Result<std::vector<Endpoint>>& endpoints) {
  const TimePoint now = get_boot_time();
  const std::scoped_lock lock(mutex_);
  resolved_at_ = now;
  if (!endpoints || endpoints->empty()) {
    resolution_error_ = endpoints.error_or(Error{.message = "the name has no address"});
    if (addresses_.empty()) return;
    log_event(LogLevel::warning, "name_resolution_failed", "host={} retained_address_count={}: {}",
              host_.host, addresses_.size(), resolution_error_->message);
    return;
  }
  if (addresses_.empty()) prefers_ipv6_ = endpoints->front().address().is_v6();
  for (const Endpoint& endpoint : *endpoints) {
    auto found = std::ranges::find(addresses_, endpoint, &Address::endpoint);
    if (found == addresses_.end()) {
      found = addresses_.insert(found, std::make_shared<Address>(endpoint));
    }
    (*found)->resolved_at = now;
  }
  for (const auto& address : addresses_) {
    if (address->resolved_at < now - kAddressRetention) address->avoided_until = kNoDeadline;
  }
  std::erase_if(addresses_,
                [](const auto& address) { return address->avoided_until == kNoDeadline; });
  // Otherwise every process would send its first connection to the same address.
  std::ranges::shuffle(addresses_, SystemRandomGenerator());
}

}  // namespace blobpool::http
