#include "replication/peer/peer_channel.h"

#include <cstring>
#include <utility>

#include "base/errors.h"
#include "base/hashing.h"

// A request is: HMAC, protocol version, method, nonce, sender, body.
// A reply is: HMAC, status, sender, body or error message. Its HMAC also covers the request's.

namespace blobpool {
namespace {

constexpr char kProtocolVersion = 2;
constexpr std::size_t kRequestHeaderSize = 2 + sizeof(std::uint64_t) + sizeof(PeerIdentity);
constexpr std::size_t kReplyHeaderSize = 1 + sizeof(PeerIdentity);
// A caller that waits for less finds the result at its next attempt.
constexpr Duration kVerificationTimeout = 2s;
constexpr char kSuccess = 0;  // Any other status is an ErrorCode plus one.

Hash sign_payload(const Pool& pool, std::string_view context, std::string_view payload) {
  return compute_hmac(pool.get_config().peer_secret,
                      fmt::format("{}{}", context, compute_hash(payload).get_view()));
}

Bytes seal_message(const Pool& pool, std::string_view context, std::string_view header,
                   std::string_view body) {
  std::string message(Hash::kSize, '\0');
  message.append(header).append(body);
  const Hash signature = sign_payload(pool, context, std::string_view(message).substr(Hash::kSize));
  message.replace(0, Hash::kSize, signature.get_view());
  return Bytes(std::move(message));
}

std::string_view get_signature(const Bytes& message) {
  return message.get_view().substr(0, Hash::kSize);
}

/// Returns the payload of an authentic message that has at least `header_size` bytes of it.
std::optional<Bytes> open_message(const Pool& pool, std::string_view context, const Bytes& message,
                                  std::size_t header_size) {
  if (message.size() < Hash::kSize + header_size) return std::nullopt;
  Bytes payload = message.get_slice(Hash::kSize);
  const Hash expected = sign_payload(pool, context, payload.get_view());
  if (!are_secrets_equal(get_signature(message), expected.get_view())) return std::nullopt;
  return payload;
}

std::string_view get_bytes(const auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

/// The sender ends the header.
PeerIdentity get_sender(const Bytes& payload, std::size_t header_size) {
  PeerIdentity sender;
  std::memcpy(&sender, &payload.get_view()[header_size - sizeof(sender)], sizeof(sender));
  return sender;
}

}  // namespace

Task<Result<Bytes>> PeerChannel::call_peer(std::string address, PeerMethod method, Bytes request,
                                           TimePoint deadline) {
  const std::uint64_t nonce = pool_.get_runtime().get_random().generate_bits();
  std::string header{kProtocolVersion, static_cast<char>(method)};
  header.append(get_bytes(nonce)).append(get_bytes(get_identity_()));
  const Bytes message = seal_message(pool_, "", header, request.get_view());
  CO_ASSIGN_OR_RETURN(const Bytes reply,
                      co_await transport_.exchange_message(address, message, deadline));

  const std::optional<Bytes> payload =
      open_message(pool_, get_signature(message), reply, kReplyHeaderSize);
  if (!payload) {
    co_return make_error(ErrorCode::storage_unavailable, "peer={} is not in this pool", address);
  }
  const char status = payload->get_view().front();
  if (is_between_holders(method)) {
    CO_RETURN_IF_ERROR(
        co_await verifier_.verify_peer(get_sender(*payload, kReplyHeaderSize), deadline));
  }
  if (status == kSuccess) co_return payload->get_slice(kReplyHeaderSize);
  const auto code = std::min(static_cast<ErrorCode>(status - 1), ErrorCode::internal);
  co_return make_error(code, "peer={}: {}", address, payload->get_view().substr(kReplyHeaderSize));
}

Task<Result<Bytes>> PeerChannel::handle_message(Bytes message) {
  const std::optional<Bytes> payload = open_message(pool_, "", message, kRequestHeaderSize);
  if (!payload) {
    co_return make_error(ErrorCode::unauthorized, "the message is not signed by this pool");
  }
  const std::string_view header = payload->get_view();
  const auto handler = handlers_.find(static_cast<PeerMethod>(header[1]));
  Result<Bytes> reply = make_error(ErrorCode::unsupported, "unknown peer protocol or method");
  if (header[0] == kProtocolVersion && handler != handlers_.end()) {
    Status verified;
    if (is_between_holders(handler->first)) {
      verified =
          co_await verifier_.verify_peer(get_sender(*payload, kRequestHeaderSize),
                                         pool_.get_runtime().get_time() + kVerificationTimeout);
    }
    if (verified) {
      reply = co_await handler->second(payload->get_slice(kRequestHeaderSize));
    } else {
      reply = std::unexpected(verified.error());
    }
  }
  const char status =
      reply ? kSuccess : static_cast<char>(std::to_underlying(reply.error().code) + 1);
  co_return seal_message(pool_, get_signature(message),
                         std::string(1, status).append(get_bytes(get_identity_())),
                         reply ? reply->get_view() : reply.error().message);
}

}  // namespace blobpool
