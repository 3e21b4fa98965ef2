#pragma once

#include <functional>

#include "base/errors.h"
#include "replication/peer/peer_channel.h"

// Protobuf requests and replies over a PeerChannel.

namespace blobpool {

template <typename Message>
Result<Message> parse_peer_message(const Bytes& bytes) {
  Message message;
  if (message.ParseFromString(bytes.get_view())) return message;
  return make_error(ErrorCode::invalid_argument, "invalid {}", message.GetTypeName());
}

template <typename Reply, typename Request>
Task<Result<Reply>> call_peer_method(PeerChannel& channel, std::string address, PeerMethod method,
                                     Request request, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const Bytes reply,
                      co_await channel.call_peer(std::move(address), method,
                                                 Bytes(request.SerializeAsString()), deadline));
  co_return parse_peer_message<Reply>(reply);
}

/// `handle` takes a Request and returns a Task of a Result of the reply.
template <typename Request, typename Handle>
void set_peer_method(PeerChannel& channel, PeerMethod method, Handle handle) {
  channel.set_handler(method, [handle](Bytes bytes) -> Task<Result<Bytes>> {
    CO_ASSIGN_OR_RETURN(Request request, parse_peer_message<Request>(bytes));
    CO_ASSIGN_OR_RETURN(const auto reply, co_await handle(std::move(request)));
    co_return Bytes(reply.SerializeAsString());
  });
}

}  // namespace blobpool
