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

  http::ServerOptions server_options = options.server;
  server_options.format_error = [](const Error& error) { return s3::make_error_response(error); };
  ASSIGN_OR_RETURN(
      emulator->server_,
      http::Server::start(emulator->threads_, server_options,
                          std::bind_front(&EmulatorServer::serve_request, emulator.get())));
  emulator->started_server_ = emulator->server_.get();
  return emulator;
}

EmulatorServer::~EmulatorServer() {
  state_.timer.cancel_sleeps();
  if (server_) server_->stop(Duration::zero());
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
