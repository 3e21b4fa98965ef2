#pragma once

#include "emulator/peers/coordinator.h"
#include "emulator/peers/data_process.h"

namespace blobpool::emulator {

/// One process's role in an emulator of several, and its listener for the others.
class Peer {
 public:
  Peer(EmulatorState& state, IoThreads& threads, std::function<std::size_t()> count_connections)
      : state_(state), threads_(threads), count_connections_(std::move(count_connections)) {}

  /// Listens at the first of the peer addresses that is local and free. The process at the first of
  /// all is the coordinator.
  Status start_listening();
  [[nodiscard]] std::uint16_t get_port() const { return server_->get_port(); }
  [[nodiscard]] bool is_coordinator() const { return is_coordinator_; }
  [[nodiscard]] DataProcess& get_data_process() { return data_process_; }

 private:
  Task<http::ServerResponse> serve_request(const http::ServerRequest& request);

  EmulatorState& state_;
  IoThreads& threads_;
  std::function<std::size_t()> count_connections_;
  PeerClients clients_{threads_, state_.options.secret_key};
  Coordinator coordinator_{state_, clients_};
  DataProcess data_process_{state_, clients_};
  bool is_coordinator_ = true;
  std::unique_ptr<http::Server> server_;
};

}  // namespace blobpool::emulator
