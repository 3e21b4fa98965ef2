#pragma once

#include <atomic>
#include <memory>

#include "s3/client/bucket_address.h"
#include "s3/client/credential_cache.h"
#include "s3/client/error_reply.h"

namespace blobpool::s3 {

struct SignedRequest {
  http::ClientRequest request;
  /// A hexadecimal SHA-256 or kUnsignedPayload. Computed from the body if empty.
  std::string payload_hash;
  /// Uses the reserved connections.
  bool is_reserved = false;
  /// Status 409 gives `conflict`.
  bool reports_conflict = false;
};

/// Signs and sends single requests to one bucket, and classifies their failures. Thread-safe.
class BucketClient {
 public:
  /// Sends no request. `threads` must outlive the client.
  static Result<std::unique_ptr<BucketClient>> create(IoThreads& threads, StoreOptions options);

  [[nodiscard]] const BucketAddress& get_address() const { return address_; }
  /// The executor on which to prepare a request and decode its reply.
  Executor get_executor(bool is_reserved);

  /// Returns a reply with status 200 or 206.
  Task<Result<http::ClientResponse>> send_request(SignedRequest request);
  /// Fails every pending and future call at once.
  void close_connections();

 private:
  BucketClient(IoThreads& threads, const StoreOptions& options, BucketAddress address);
  Task<Status> sign_request(SignedRequest& request);
  void correct_signing_inputs(const ErrorReply& error, const http::ClientResponse& response);

  IoThreads& threads_;
  const BucketAddress address_;
  const std::string region_;
  CredentialCache credentials_;
  /// The store's clock minus this machine's, once the store has refused a timestamp.
  std::atomic<WallTime::duration> clock_offset_{};
  // Reserved requests have their own thread and connections, so bulk transfers cannot delay them.
  IoThreads reserved_thread_{1, "s3-reserved"};
  std::shared_ptr<http::Client> reserved_client_;
  std::shared_ptr<http::Client> shared_client_;
};

}  // namespace blobpool::s3
