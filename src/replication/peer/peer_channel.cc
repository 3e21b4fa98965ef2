#include "replication/peer/peer_channel.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/computation.h"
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
// A GMAC and a copy are this many times faster than the hashing of run_computation().
constexpr std::uint64_t kGmacSpeedFactor = 8;

std::string_view get_signature(const Bytes& message) {
  return message.get_view().substr(0, Hash::kSize);
}

/// A keyed digest that is several times faster than SHA-256. It is only an input of the HMAC and is
/// never sent, so a replayed request, which repeats `key`, reveals nothing.
std::string compute_gmac(const Hash& key, std::string_view payload) {
  std::array<unsigned char, 12> nonce{};
  const std::array parameters{
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_IV, nonce.data(), nonce.size()),
      OSSL_PARAM_construct_end()};
  std::array<unsigned char, 16> digest{};
  BLOBPOOL_ASSERT(EVP_Q_mac(nullptr, "GMAC", nullptr, "AES-256-GCM", parameters.data(),
                            key.bytes.data(), key.bytes.size(),
                            reinterpret_cast<const unsigned char*>(payload.data()), payload.size(),
                            digest.data(), digest.size(), nullptr) != nullptr);
  return {digest.begin(), digest.end()};
}

/// Signs and verifies one message.
struct MessageSigner {
  [[nodiscard]] Hash sign_payload(std::string_view payload) const {
    const std::string digest =
        is_bulk ? compute_gmac(compute_hmac(secret, fmt::format("gmac{}", context)), payload)
                : std::string(compute_hash(payload).get_view());
    return compute_hmac(secret, fmt::format("{}{}", context, digest));
  }

  [[nodiscard]] Bytes seal_message(std::string_view header, std::string_view body) const {
    const MutableBuffer message(Hash::kSize + header.size() + body.size());
    char* const payload = message.data() + Hash::kSize;
    std::ranges::copy(body, std::ranges::copy(header, payload).out);
    std::ranges::copy(sign_payload({payload, header.size() + body.size()}).get_view(),
                      message.data());
    return message.share_range(0, message.size());
  }

  /// Returns the payload of an authentic message that has at least `header_size` bytes of it.
  [[nodiscard]] std::optional<Bytes> open_message(const Bytes& message,
                                                  std::size_t header_size) const {
    if (message.size() < Hash::kSize + header_size) return std::nullopt;
    Bytes payload = message.get_slice(Hash::kSize);
    const Hash expected = sign_payload(payload.get_view());
    if (!are_secrets_equal(get_signature(message), expected.get_view())) return std::nullopt;
    return payload;
  }

  /// For run_computation(). Replication never waits for a worker.
  [[nodiscard]] std::uint64_t get_computation_size(std::uint64_t message_size) const {
    return is_bulk ? message_size / kGmacSpeedFactor : 0;
  }

  std::string secret;
  /// For a reply, the signature of its request.
  std::string_view context;
  /// The message is a reply with file content.
  bool is_bulk = false;
};

MessageSigner make_reply_signer(const Pool& pool, const Bytes& request, PeerMethod method) {
  return {pool.get_config().peer_secret, get_signature(request),
          method == PeerMethod::read_cache_item};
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
  const Bytes message =
      MessageSigner{pool_.get_config().peer_secret}.seal_message(header, request.get_view());
  Result<Bytes> exchanged = co_await transport_.exchange_message(address, message, deadline);
  // Only a repair distinguishes a peer that accepts a request and stays silent from an absent one.
  if (has_error(exchanged, ErrorCode::outcome_unknown) && method != PeerMethod::read_cache)
    exchanged.error().code = ErrorCode::storage_unavailable;
  CO_ASSIGN_OR_RETURN(const Bytes reply, std::move(exchanged));

  const MessageSigner signer = make_reply_signer(pool_, message, method);
  const std::optional<Bytes> payload =
      co_await run_computation(pool_.get_runtime(), signer.get_computation_size(reply.size()),
                               [&] { return signer.open_message(reply, kReplyHeaderSize); });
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
  const std::optional<Bytes> payload =
      MessageSigner{pool_.get_config().peer_secret}.open_message(message, kRequestHeaderSize);
  if (!payload) {
    co_return make_error(ErrorCode::unauthorized, "the message is not signed by this pool");
  }
  const std::string_view header = payload->get_view();
  const auto handler = handlers_.find(static_cast<PeerMethod>(header[1]));
  Result<Bytes> reply = make_error(ErrorCode::unsupported, "unknown peer protocol or method");
  if (header[0] == kProtocolVersion && handler != handlers_.end()) {
    const PeerIdentity sender = get_sender(*payload, kRequestHeaderSize);
    Status verified;
    if (is_between_holders(handler->first)) {
      verified = co_await verifier_.verify_peer(
          sender, pool_.get_runtime().get_time() + kVerificationTimeout);
    }
    if (handler->first == PeerMethod::read_log) {
      if (const Holder* follower = verifier_.find_holder(sender)) follower_observer_(*follower);
    }
    if (verified) {
      reply = co_await handler->second(payload->get_slice(kRequestHeaderSize));
    } else {
      reply = std::unexpected(verified.error());
    }
  }
  const char status =
      reply ? kSuccess : static_cast<char>(std::to_underlying(reply.error().code) + 1);
  const std::string reply_header = std::string(1, status).append(get_bytes(get_identity_()));
  const std::string_view body = reply ? reply->get_view() : reply.error().message;
  const MessageSigner signer =
      make_reply_signer(pool_, message, static_cast<PeerMethod>(header[1]));
  co_return co_await run_computation(pool_.get_runtime(), signer.get_computation_size(body.size()),
                                     [&] { return signer.seal_message(reply_header, body); });
}

}  // namespace blobpool
