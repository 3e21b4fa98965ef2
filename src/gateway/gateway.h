#pragma once

#include <vector>

#include "blobpool/member.h"
#include "gateway/gateway_key.h"
#include "gateway/member_backend.h"
#include "s3/server/service.h"

namespace blobpool::gateway {

/// Serves a member's namespace as path-style S3 (docs/gateway.md). Thread-safe.
class Gateway {
 public:
  /// `action` is absent if the request was refused before it was routed.
  using RequestObserver =
      std::function<void(std::optional<s3::Action> action, int status, Duration duration)>;

  /// `member` must outlive the gateway.
  Gateway(Member& member, std::vector<server::GatewayKey> keys, RequestObserver observe_request)
      : member_(member), keys_(std::move(keys)), observe_request_(std::move(observe_request)) {}

  Task<http::ServerResponse> handle_request(const http::ServerRequest& http_request);

 private:
  struct OrderedRequest {
    s3::Request request;
    std::vector<WriteOrder::Ticket> tickets;
  };

  Task<s3::Reply<http::ServerResponse>> execute_request(const http::ServerRequest& http_request,
                                                        std::optional<s3::Action>& action);
  Task<s3::Reply<OrderedRequest>> receive_request(const http::ServerRequest& http_request);
  /// Fails unless the member is live and the request is permitted. Returns the member's epoch.
  Task<Result<std::uint64_t>> admit_request(const s3::Request& request);
  [[nodiscard]] const server::GatewayKey* find_key(std::string_view access_key) const;

  Member& member_;
  const std::vector<server::GatewayKey> keys_;
  const RequestObserver observe_request_;
  s3::Service service_{s3::EtagMode::md5};
  WriteOrder write_order_;
  EmptyBuckets empty_buckets_;
};

}  // namespace blobpool::gateway
