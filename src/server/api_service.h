#pragma once

#include <atomic>

#include "server/access_policy.h"
#include "server/drain_gate.h"
#include "server/monitoring/history.h"
#include "server/monitoring/metrics.h"
#include "server/router.h"

namespace blobpool::clickhouse {
class AgentThread;
}

namespace blobpool::server {

/// The member HTTP API: authorizes, routes and measures each request. Thread-safe.
class ApiService {
 public:
  /// `member`, and `mount` and `agent` unless they are null, must outlive the service, and the
  /// service its requests.
  ApiService(Member& member, fuse::Mount* mount, AccessPolicy access_policy,
             clickhouse::AgentThread* agent = nullptr);

  Task<http::ServerResponse> handle_request(http::ServerRequest& message);

  /// Applies to the requests that arrive afterwards.
  void set_access_policy(AccessPolicy policy) {
    access_policy_ = std::make_shared<const AccessPolicy>(std::move(policy));
  }

  /// Add routes only before the first request.
  Router& get_router() { return router_; }
  History& get_history() { return history_; }
  RequestMetrics& get_gateway_metrics() { return metrics_.gateway; }
  DrainGate& get_drain_gate() { return drain_gate_; }

 private:
  Task<ApiResult> run_route(const Route& route, const ApiRequest& request);

  Member& member_;
  std::atomic<std::shared_ptr<const AccessPolicy>> access_policy_;
  DrainGate drain_gate_;
  ListenerMetrics metrics_;
  History history_;
  Router router_;
};

}  // namespace blobpool::server
