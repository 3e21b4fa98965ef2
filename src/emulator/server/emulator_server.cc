#include "emulator/server/emulator_server.h"

#include "base/runtime.h"
#include "emulator/server/admin_api.h"
#include "emulator/server/s3_exchange.h"

namespace blobpool::emulator {

Result<std::unique_ptr<EmulatorServer>> EmulatorServer::start(const EmulatorOptions& options) {
  std::unique_ptr<EmulatorServer> emulator(new EmulatorServer(options));
  Storage& storage = emulator->state_.storage;
  if (!options.data_directory.empty())
    RETURN_IF_ERROR(storage.open_directory(options.data_directory));
  for (const std::string& bucket : options.buckets) storage.create_bucket(bucket);
  RETURN_IF_ERROR(emulator->start_listening());
  return emulator;
}

Status EmulatorServer::start_listening() {
  started_server_ = nullptr;
  if (server_) stop_listening();
  http::ServerOptions options = state_.options.server;
  if (state_.options.latency.is_strict) {
    options.keep_alive_timeout = 5s;
    options.max_requests_per_connection = 100;
  }
  options.format_error = [](const Error& error) { return s3::make_error_response(error); };
  ASSIGN_OR_RETURN(server_,
                   http::Server::start(threads_, options,
                                       std::bind_front(&EmulatorServer::serve_request, this)));
  started_server_ = server_.get();
  return {};
}

EmulatorServer::~EmulatorServer() {
  state_.timer.cancel_sleeps();
  if (server_) stop_listening();
}

Task<http::ServerResponse> EmulatorServer::serve_request(const http::ServerRequest& request) {
  if (request.target.starts_with(kAdminPathPrefix)) {
    const http::Server* server = started_server_;
    co_return co_await serve_admin_request(state_, request,
                                           server != nullptr ? server->get_connection_count() : 1);
  }
  try {
    co_return co_await serve_s3_request(state_, request);
  } catch (const RuntimeStopped&) {
    co_return http::ServerResponse{.is_dropped = true};
  }
}

}  // namespace blobpool::emulator
