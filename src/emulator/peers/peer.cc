#include "emulator/peers/peer.h"

#include "base/buffer_pool.h"

namespace blobpool::emulator {

Status Peer::start_listening() {
  set_max_idle_buffer_bytes(64 * kMiB);
  Error last_error;
  for (const std::string& address : state_.options.peers) {
    ASSIGN_OR_RETURN(const http::HostPort parsed, http::parse_host_port(address));
    // A connection to the coordinator is idle for as long as the client's upload takes.
    auto server = http::Server::start(
        threads_,
        {.listen_address = address, .max_connection_count = 1'000'000, .idle_timeout = 24h},
        std::bind_front(&Peer::serve_request, this));
    if (server) {
      server_ = *std::move(server);
      data_process_.set_address(http::HostPort{parsed.host, get_port()}.to_string());
      return {};
    }
    last_error = server.error();
    is_coordinator_ = false;
  }
  return make_error(ErrorCode::invalid_argument, "no address of --peers is local and free: {}",
                    last_error.message);
}

Task<http::ServerResponse> Peer::serve_request(const http::ServerRequest& request) {
  if (!clients_.is_authorized(request.headers)) co_return http::ServerResponse{.status = 401};
  Result<http::ServerResponse> response =
      is_coordinator_ ? co_await coordinator_.serve_peer(request)
                      : data_process_.serve_peer(request, count_connections_());
  co_return response ? *std::move(response) : s3::make_error_response(response.error());
}

}  // namespace blobpool::emulator
