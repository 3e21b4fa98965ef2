#include "s3/client/credential_cache.h"

#include <boost/asio/steady_timer.hpp>

#include "base/clock.h"
#include "base/errors.h"
#include "base/log.h"

namespace blobpool::s3 {
namespace {

// Also the longest time until a rotated credentials file takes effect.
constexpr Duration kMaxRefreshInterval = 5min;
constexpr Duration kMinRefreshInterval = 1s;
// The first fetch takes about a millisecond, unless it needs the network.
constexpr Duration kFirstFetchPollInterval = 1ms;

bool has_expired(const ExpiringCredentials& credentials) {
  return credentials.expires_at && *credentials.expires_at <= get_system_wall_time();
}

}  // namespace

CredentialCache::CredentialCache(FetchFunction fetch)
    : fetch_(std::move(fetch)),
      thread_([this](const std::stop_token& stop_token) { run_refresh_loop(stop_token); }) {}

Task<Result<Credentials>> CredentialCache::get_credentials(TimePoint deadline) {
  while (true) {
    if (auto credentials = find_credentials()) co_return *std::move(credentials);
    if (get_boot_time() >= deadline || thread_.get_stop_token().stop_requested()) {
      co_return make_error(ErrorCode::storage_unavailable, "AWS credentials are not yet available");
    }
    asio::steady_timer timer(co_await asio::this_coro::executor, kFirstFetchPollInterval);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

void CredentialCache::request_refresh() {
  const std::scoped_lock lock(mutex_);
  is_refresh_requested_ = true;
  refresh_requested_.notify_one();
}

void CredentialCache::run_refresh_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const Duration interval = store_result(fetch_(stop_token));
    std::unique_lock lock(mutex_);
    refresh_requested_.wait_for(lock, stop_token, kMinRefreshInterval, [] { return false; });
    refresh_requested_.wait_for(lock, stop_token, interval - kMinRefreshInterval,
                                [this] { return is_refresh_requested_; });
    is_refresh_requested_ = false;
  }
}

Duration CredentialCache::store_result(Result<ExpiringCredentials> result) {
  const std::scoped_lock lock(mutex_);
  if (!result && current_ && *current_ && !has_expired(**current_)) {
    log_event(LogLevel::warning, "credential_refresh_failed", "error={}", result.error());
    return kMinRefreshInterval;
  }
  Duration interval = result ? kMaxRefreshInterval : kMinRefreshInterval;
  if (const auto expires_at = result ? result->expires_at : std::nullopt) {
    const WallTime now = get_system_wall_time();
    const WallTime horizon = std::clamp(*expires_at, now, now + 1h);
    interval = std::clamp<Duration>((horizon - now) / 2, kMinRefreshInterval, kMaxRefreshInterval);
  }
  current_ = std::move(result);
  return interval;
}

std::optional<Result<Credentials>> CredentialCache::find_credentials() {
  const std::scoped_lock lock(mutex_);
  if (!current_) return std::nullopt;
  return current_->transform([](const ExpiringCredentials& entry) { return entry.credentials; });
}

}  // namespace blobpool::s3
