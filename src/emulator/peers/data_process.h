#pragma once

#include "emulator/peers/body_piece.h"
#include "emulator/server/state.h"

namespace blobpool::emulator {

/// Serves clients by forwarding each request to the coordinator. A large upload stays here, and the
/// coordinator gets only its size and digests. Thread-safe.
class DataProcess {
 public:
  DataProcess(EmulatorState& state, PeerClients& clients) : state_(state), clients_(clients) {}

  /// Sets where the other processes reach this one. Call it before forward_request().
  void set_address(std::string address) { address_ = std::move(address); }
  Task<http::ServerResponse> forward_request(const http::ServerRequest& request);
  Result<http::ServerResponse> serve_peer(const http::ServerRequest& request,
                                          std::size_t connection_count);

 private:
  class RequestSource;
  class DownloadSource;

  Task<Result<http::ServerResponse>> unwrap_response(http::ClientResponse reply, std::string id);
  Result<ByteChain> read_body(const std::string& id, ByteRange range);
  void free_body(const std::string& id);
  void end_request(const std::string& id);

  EmulatorState& state_;
  PeerClients& clients_;
  std::string address_;
  std::mutex mutex_;
  /// By the id of the upload's request.
  std::map<std::string, ByteChain> bodies_;
};

}  // namespace blobpool::emulator
