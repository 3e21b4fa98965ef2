#pragma once

#include <map>
#include <memory>

#include "http/client.h"
#include "replication/peer/peer_transport.h"

namespace blobpool {

/// POSTs each message to <address>/_peer, over pooled connections. Use it from one executor.
class HttpPeerTransport final : public PeerTransport {
 public:
  HttpPeerTransport(IoThreads& threads, std::string tls_ca_file)
      : threads_(threads), tls_ca_file_(std::move(tls_ca_file)) {}

  Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                       TimePoint deadline) override;

  /// Fails the pending calls at once.
  void close();

 private:
  Task<Result<Bytes>> post_message(const std::string& address, Bytes message, TimePoint deadline);

  IoThreads& threads_;
  std::string tls_ca_file_;
  std::map<std::string, std::shared_ptr<http::Client>> clients_;
};

}  // namespace blobpool
