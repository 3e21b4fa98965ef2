#pragma once

#include <functional>
#include <map>

#include "pool/pool.h"
#include "replication/peer_transport.h"

namespace blobpool {

enum class PeerMethod : std::uint8_t {
  read_log = 1,
  prove_refs = 2,
  find_chunks = 3,
  hand_over = 4,
  get_batch_status = 16,
  offer_succession = 17,
  request_promise = 18,
};

/// Remote procedure calls between members. Each request and reply is authenticated with the pool's
/// peer secret, and a reply is bound to its request. Use it from the runtime's executor.
class PeerChannel {
 public:
  using Handler = std::function<Task<Result<Bytes>>(Bytes request)>;

  PeerChannel(Pool& pool, PeerTransport& transport) : pool_(pool), transport_(transport) {}

  void set_handler(PeerMethod method, Handler handler) { handlers_[method] = std::move(handler); }

  /// Returns the reply or the error of the handler at `address`, or a transient error.
  Task<Result<Bytes>> call_peer(std::string address, PeerMethod method, Bytes request,
                                TimePoint deadline);

  /// Answers a message that arrived through the transport. Fails only with `unauthorized`.
  Task<Result<Bytes>> handle_message(Bytes message);

 private:
  Pool& pool_;
  PeerTransport& transport_;
  std::map<PeerMethod, Handler> handlers_;
};

}  // namespace blobpool
