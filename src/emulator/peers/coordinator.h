#pragma once

#include "emulator/peers/body_piece.h"
#include "emulator/server/state.h"

namespace blobpool::emulator {

/// Executes the requests that the data processes forward, with the code of a single process. It
/// alone has the keys, the fault rules, the limits and the statistics. Thread-safe.
class Coordinator {
 public:
  Coordinator(EmulatorState& state, PeerClients& clients) : state_(state), clients_(clients) {}

  Task<Result<http::ServerResponse>> serve_peer(const http::ServerRequest& request);

 private:
  struct ForwardedRequest {
    std::atomic<bool> is_client_gone = false;
    RemoteBodies bodies;
  };

  Task<http::ServerResponse> execute_request(const http::ServerRequest& message, std::string id);
  void end_request(const std::string& id);
  Task<std::size_t> count_connections();

  EmulatorState& state_;
  PeerClients& clients_;
  std::mutex mutex_;
  /// In progress, or with a download in progress.
  std::map<std::string, std::shared_ptr<ForwardedRequest>> requests_;
  std::set<std::string> data_addresses_;
};

}  // namespace blobpool::emulator
