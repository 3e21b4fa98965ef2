#include "emulator/server/emulator_server.h"

#include "base/runtime.h"
#include "emulator/peers/peer.h"
#include "emulator/server/admin_api.h"
#include "emulator/server/s3_exchange.h"

namespace blobpool::emulator {

EmulatorServer::EmulatorServer(const EmulatorOptions& options)
    : state_(options), threads_(options.thread_count, "emulator") {}

Result<std::unique_ptr<EmulatorServer>> EmulatorServer::start(const EmulatorOptions& options) {
  std::unique_ptr<EmulatorServer> emulator(new EmulatorServer(options));
  Storage& storage = emulator->state_.storage;
  if (!options.data_directory.empty())
    RETURN_IF_ERROR(storage.open_directory(options.data_directory));
  for (const std::string& bucket : options.buckets) storage.create_bucket(bucket);
  if (!options.peers.empty()) {
    emulator->peer_ = std::make_unique<Peer>(
        emulator->state_, emulator->threads_,
        std::bind_front(&EmulatorServer::get_connection_count, emulator.get()));
    RETURN_IF_ERROR(emulator->peer_->start_listening());
  }
  RETURN_IF_ERROR(emulator->start_listening());
  return emulator;
}

Status EmulatorServer::start_listening() {
  if (is_coordinator()) return {};
  if (server_) stop_listening();
  http::ServerOptions options = state_.options.server;
  if (state_.options.latency.is_strict) {
    options.keep_alive_timeout = 5s;
    options.max_requests_per_connection = 100;
  }
  options.format_error = [](const Error& error) { return s3::make_error_response(error); };
  const std::scoped_lock lock(server_mutex_);
  ASSIGN_OR_RETURN(server_,
                   http::Server::start(threads_, options,
                                       std::bind_front(&EmulatorServer::serve_request, this)));
  return {};
}

EmulatorServer::~EmulatorServer() {
  state_.timer.cancel_sleeps();
  if (server_) stop_listening();
}

bool EmulatorServer::is_coordinator() const { return peer_ && peer_->is_coordinator(); }

std::uint16_t EmulatorServer::get_port() const {
  return is_coordinator() ? peer_->get_port() : server_->get_port();
}

std::size_t EmulatorServer::get_connection_count() const {
  const std::scoped_lock lock(server_mutex_);
  return server_ ? server_->get_connection_count() : 0;
}

Task<http::ServerResponse> EmulatorServer::serve_request(const http::ServerRequest& request) {
  if (peer_) co_return co_await peer_->get_data_process().forward_request(request);
  if (request.target.starts_with(kAdminPathPrefix))
    co_return co_await serve_admin_request(state_, request, get_connection_count());
  try {
    RemoteBodies no_remote_bodies;
    co_return co_await serve_s3_request(state_, request, no_remote_bodies);
  } catch (const RuntimeStopped&) {
    co_return http::ServerResponse{.is_dropped = true};
  }
}

}  // namespace blobpool::emulator
