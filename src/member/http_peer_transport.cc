#include "member/http_peer_transport.h"

#include <ranges>

#include "base/errors.h"
#include "base/runtime.h"

namespace blobpool {

Task<Result<Bytes>> HttpPeerTransport::exchange_message(std::string address, Bytes message,
                                                        TimePoint deadline) {
  Result<Bytes> reply = co_await post_message(address, std::move(message), deadline);
  if (reply || has_error(reply, ErrorCode::not_mounted)) co_return reply;
  const bool is_unanswered =
      has_error(reply, ErrorCode::outcome_unknown) && get_boot_time() >= deadline;
  co_return make_error(is_unanswered ? ErrorCode::outcome_unknown : ErrorCode::storage_unavailable,
                       "peer={}: {}", address, reply.error().message);
}

Task<Result<Bytes>> HttpPeerTransport::post_message(const std::string& address, Bytes message,
                                                    TimePoint deadline) {
  if (!clients_.contains(address)) {
    CO_ASSIGN_OR_RETURN(clients_[address], http::Client::create(threads_, {address, tls_ca_file_}));
  }
  CO_ASSIGN_OR_RETURN(http::ClientResponse response,
                      co_await clients_.at(address)->send({.method = "POST",
                                                           .target = "/_peer",
                                                           .body = {std::move(message)},
                                                           .deadline = deadline}));
  if (response.status == 200) co_return std::move(response.body);
  if (response.status == 503 && response.body.get_view().contains("\"not_mounted\""))
    co_return make_error(ErrorCode::not_mounted, "peer={} is starting or stopping", address);
  co_return make_error(ErrorCode::storage_unavailable, "status={}", response.status);
}

void HttpPeerTransport::close() {
  for (const auto& client : clients_ | std::views::values) client->close();
}

}  // namespace blobpool
