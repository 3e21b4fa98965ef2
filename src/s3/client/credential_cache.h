#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "s3/client/credential_source.h"

namespace blobpool::s3 {

/// Keeps credentials fresh on a thread of its own, so that no request waits for a refresh. A failed
/// refresh keeps the previous credentials until they expire. Thread-safe.
class CredentialCache {
 public:
  using FetchFunction = std::function<Result<ExpiringCredentials>(const std::stop_token&)>;

  explicit CredentialCache(FetchFunction fetch);

  /// Waits only for the first fetch.
  Task<Result<Credentials>> get_credentials(TimePoint deadline);
  /// Refreshes soon, because the store has refused the credentials.
  void request_refresh();
  /// Ends the refreshes and the waits for the first fetch.
  void stop_refreshing() { thread_.request_stop(); }

 private:
  void run_refresh_loop(const std::stop_token& stop_token);
  /// Returns the time until the next refresh.
  Duration store_result(Result<ExpiringCredentials> result);
  std::optional<Result<Credentials>> find_credentials();

  FetchFunction fetch_;
  std::mutex mutex_;
  std::condition_variable_any refresh_requested_;
  std::optional<Result<ExpiringCredentials>> current_;
  bool is_refresh_requested_ = false;
  std::jthread thread_;
};

}  // namespace blobpool::s3
