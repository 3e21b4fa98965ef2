#pragma once

#include <map>
#include <mutex>

#include "http/client.h"

namespace blobpool::emulator {

/// Sends requests to the other processes of an emulator. A request has a connection to itself, so
/// none waits behind another's body. Thread-safe.
class PeerClients {
 public:
  PeerClients(IoThreads& threads, std::string_view secret_key);

  [[nodiscard]] bool is_authorized(const http::Headers& headers) const;
  /// Returns once the reply's header has arrived. Fails unless the status is 200.
  Task<Result<http::ClientResponse>> send_request(std::string address, http::ClientRequest request);
  /// Sends DELETE `target` in the background, with retries.
  void release_resource(std::string address, std::string target);

 private:
  Result<std::shared_ptr<http::Client>> get_client(const std::string& address, bool is_release);

  IoThreads& threads_;
  std::string authorization_;
  std::mutex mutex_;
  std::map<std::pair<std::string, bool>, std::shared_ptr<http::Client>> clients_;
};

}  // namespace blobpool::emulator
