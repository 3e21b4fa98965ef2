#include "simulation/network.h"

#include "base/errors.h"
#include "simulation/random_choice.h"

namespace blobpool::simulation {
namespace {

constexpr Duration kMinLatency = 100us;
constexpr Duration kMaxLatency = 5ms;

std::unexpected<Error> make_connection_error(std::string_view cause) {
  return make_error(ErrorCode::storage_unavailable, "peer connection: {}", cause);
}

// A reply has its status after its HMAC.
bool is_successful_reply(const Bytes& reply) { return reply.get_view().at(Hash::kSize) == 0; }

Bytes flip_random_bit(RandomGenerator& random, const Bytes& message) {
  if (message.empty()) return message;
  std::string corrupted(message.get_view());
  char& byte = draw_element(random, corrupted);
  byte = static_cast<char>(static_cast<unsigned char>(byte) ^ (1U << random.generate_below(8)));
  return Bytes(std::move(corrupted));
}

}  // namespace

Task<Result<Bytes>> Network::Transport::exchange_message(std::string address, Bytes message,
                                                         TimePoint deadline) {
  if (runtime_.is_stopped()) throw RuntimeStopped();
  const Future<Result<Bytes>> reply(runtime_);
  network_.runtime_.spawn(network_.deliver_request(pool_location_, address_, std::move(address),
                                                   std::move(message), reply));
  if (!co_await reply.wait(deadline)) co_return make_connection_error("timed out");
  co_return reply.get_value();
}

std::string Network::find_free_address() const {
  for (int port = 1;; ++port) {
    std::string address = fmt::format("http://peer:{}", port);
    if (find_listener(address) == nullptr) return address;
  }
}

const Network::Listener* Network::find_listener(const std::string& address) const {
  const auto entry = listeners_.find(address);
  return entry == listeners_.end() || entry->second.runtime->is_stopped() ? nullptr
                                                                          : &entry->second;
}

const NetworkFault* Network::draw_fault(const std::string& sender,
                                        const std::string& receiver) const {
  for (const NetworkFault& fault : faults_) {
    if (runtime_.get_time() < fault.end_time && (fault.sender.empty() || fault.sender == sender) &&
        (fault.receiver.empty() || fault.receiver == receiver) &&
        draw_boolean(runtime_.get_random(), fault.probability)) {
      return &fault;
    }
  }
  return nullptr;
}

Task<> Network::deliver_request(std::string_view pool_location, std::string client,
                                std::string server, Bytes message, Future<Result<Bytes>> reply) {
  if (const NetworkFault* fault = draw_fault(client, server);
      fault != nullptr && fault->kind == NetworkFault::Kind::duplicate) {
    runtime_.spawn([=, this, delay = fault->delay]() -> Task<> {
      const auto duplicate = pending_send_times_.insert(runtime_.get_time());
      co_await runtime_.sleep_for(delay);
      if (const Listener* listener = find_listener(server)) {
        std::ignore = co_await listener->member->handle_peer_message(message);
      }
      pending_send_times_.erase(duplicate);
    });
  }
  const auto pending = pending_send_times_.insert(runtime_.get_time());
  std::optional<Result<Bytes>> result = co_await transmit_message(client, server, message);
  if (result && *result) {
    const Listener* listener = find_listener(server);
    Result<Bytes> answer = make_connection_error("refused");
    const bool is_foreign = listener != nullptr && listener->pool_location != pool_location;
    if (listener != nullptr) answer = co_await listener->member->handle_peer_message(**result);
    if (answer && is_foreign && is_successful_reply(*answer)) {
      recorder_.report_violation("pools_interact", "client={} server={}", client, server);
    }
    if (!answer && !has_error(answer, ErrorCode::not_mounted))
      answer = make_connection_error(answer.error().message);
    result = co_await transmit_message(server, client, std::move(answer));
  }
  pending_send_times_.erase(pending);
  if (result) reply.set_value(*std::move(result));
}

Task<std::optional<Result<Bytes>>> Network::transmit_message(std::string sender,
                                                             std::string receiver,
                                                             Result<Bytes> message) {
  Duration latency = draw_duration(runtime_.get_random(), kMinLatency, kMaxLatency);
  if (const NetworkFault* fault = draw_fault(sender, receiver)) {
    using enum NetworkFault::Kind;
    if (fault->kind != duplicate)
      history_.link_fault_times[{sender, receiver}] = runtime_.get_time();
    if (fault->kind == drop) co_return std::nullopt;
    if (fault->kind == reset) message = make_connection_error("reset");
    if (fault->kind == delay) latency += fault->delay;
    if (fault->kind == corrupt && message)
      message = flip_random_bit(runtime_.get_random(), *message);
  }
  co_await runtime_.sleep_for(latency);
  co_return message;
}

}  // namespace blobpool::simulation
