#pragma once

#include <atomic>
#include <vector>

#include "blobpool/member.h"
#include "gateway/gateway_key.h"
#include "gateway/member_backend.h"
#include "gateway/protection_headers.h"
#include "s3/server/service.h"

namespace blobpool::gateway {

/// Serves a member's namespace as path-style S3 (docs/gateway.md). Thread-safe.
class Gateway {
 public:
  /// `action` is absent if the request was refused before it was routed.
  using RequestObserver =
      std::function<void(std::optional<s3::Action> action, int status, Duration duration)>;

  /// `member` must outlive the gateway.
  Gateway(Member& member, std::vector<server::GatewayKey> keys, PoolEncryption encryption,
          MountBarrier commit_mount_changes, RequestObserver observe_request)
      : member_(member),
        encryption_(std::move(encryption)),
        commit_mount_changes_(std::move(commit_mount_changes)),
        observe_request_(std::move(observe_request)) {
    set_keys(std::move(keys));
  }

  Task<http::ServerResponse> handle_request(const http::ServerRequest& http_request);

  /// Applies to the requests that arrive afterwards.
  void set_keys(std::vector<server::GatewayKey> keys) {
    keys_ = std::make_shared<const KeyList>(std::move(keys));
  }

  /// Refuses new requests, except those of unfinished multipart uploads.
  void start_draining() { is_draining_ = true; }
  /// Blocks until those uploads have ended. Returns false at `deadline`.
  bool wait_for_uploads(TimePoint deadline);

 private:
  using KeyList = std::vector<server::GatewayKey>;

  struct OrderedRequest {
    s3::Request request;
    std::vector<WriteOrder::Ticket> tickets;
    bool has_read_only_key = true;
  };

  Task<s3::Reply<http::ServerResponse>> execute_request(const http::ServerRequest& http_request,
                                                        std::optional<s3::Action>& action);
  Task<s3::Reply<OrderedRequest>> receive_request(const http::ServerRequest& http_request);
  /// Fails unless the member is live and the request is permitted. Returns the member's epoch.
  Task<Result<std::uint64_t>> admit_request(const OrderedRequest& ordered);

  Member& member_;
  const PoolEncryption encryption_;
  const MountBarrier commit_mount_changes_;
  std::atomic<std::shared_ptr<const KeyList>> keys_;
  std::atomic<bool> is_draining_ = false;
  /// The requests that may yet create a multipart upload.
  std::atomic<std::size_t> pending_creation_count_ = 0;
  const RequestObserver observe_request_;
  s3::Service service_{s3::EtagMode::md5};
  WriteOrder write_order_;
  EmptyBuckets empty_buckets_;
};

}  // namespace blobpool::gateway
