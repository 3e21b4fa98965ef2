#pragma once

#include <memory>

#include "emulator/server/state.h"

namespace blobpool::emulator {

class Peer;

/// The emulator's HTTP server, on its own threads. Destruction drops stalled requests. With
/// `peers`, it must live until the process exits.
class EmulatorServer {
 public:
  static Result<std::unique_ptr<EmulatorServer>> start(const EmulatorOptions& options);
  EmulatorServer(const EmulatorServer&) = delete;
  EmulatorServer& operator=(const EmulatorServer&) = delete;
  ~EmulatorServer();

  /// Closes the listener and every connection, and waits for the requests in progress.
  void stop_listening() {
    if (server_) server_->stop(Duration::zero());
  }
  /// Replaces the listener with a new one at the configured address. A coordinator has none.
  Status start_listening();

  [[nodiscard]] bool is_coordinator() const;
  /// A coordinator returns the port of its peer address.
  [[nodiscard]] std::uint16_t get_port() const;
  /// Direct access to the buckets, the fault rules and the statistics.
  [[nodiscard]] EmulatorState& get_state() { return state_; }

 private:
  explicit EmulatorServer(const EmulatorOptions& options);

  [[nodiscard]] std::size_t get_connection_count() const;
  Task<http::ServerResponse> serve_request(const http::ServerRequest& request);

  EmulatorState state_;
  IoThreads threads_;
  std::unique_ptr<Peer> peer_;
  std::unique_ptr<http::Server> server_;
  /// Guards the assignment of `server_` against get_connection_count().
  mutable std::mutex server_mutex_;
};

}  // namespace blobpool::emulator
