#pragma once

#include <memory>

#include "emulator/server/state.h"

namespace blobpool::emulator {

/// The emulator's HTTP server, on its own threads. Destruction drops stalled requests.
class EmulatorServer {
 public:
  static Result<std::unique_ptr<EmulatorServer>> start(const EmulatorOptions& options);
  EmulatorServer(const EmulatorServer&) = delete;
  EmulatorServer& operator=(const EmulatorServer&) = delete;
  ~EmulatorServer();

  /// Closes the listener and every connection, and waits for the requests in progress.
  void stop_listening() { server_->stop(Duration::zero()); }
  /// Replaces the listener with a new one at the configured address.
  Status start_listening();

  [[nodiscard]] std::uint16_t get_port() const { return server_->get_port(); }
  /// Direct access to the buckets, the fault rules and the statistics.
  [[nodiscard]] EmulatorState& get_state() { return state_; }

 private:
  explicit EmulatorServer(const EmulatorOptions& options)
      : state_(options), threads_(options.thread_count, "emulator") {}

  Task<http::ServerResponse> serve_request(const http::ServerRequest& request);

  EmulatorState state_;
  IoThreads threads_;
  std::unique_ptr<http::Server> server_;
  /// A request can arrive before `server_` is assigned.
  std::atomic<const http::Server*> started_server_ = nullptr;
};

}  // namespace blobpool::emulator
