#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/concurrency.h"
#include "blobpool/member.h"
#include "replication/peer/peer_transport.h"
#include "simulation/model/pool_history.h"
#include "simulation/recorder.h"

namespace blobpool::simulation {

/// Affects each message that is sent from `sender` to `receiver`, in that direction only.
struct NetworkFault {
  enum class Kind : std::uint8_t { drop, reset, delay, duplicate, corrupt };

  Kind kind = Kind::drop;
  /// An empty address matches all.
  std::string sender;
  std::string receiver;
  double probability = 1;
  Duration delay{};
  TimePoint end_time;
};

/// Carries the messages between members, and checks that none accepts a message from another pool.
/// Its runtime has true time and never stops.
class Network {
 public:
  /// One process's connection to the network.
  class Transport final : public PeerTransport {
   public:
    Transport(Network& network, Runtime& runtime, std::string address,
              std::string_view pool_location)
        : network_(network),
          runtime_(runtime),
          address_(std::move(address)),
          pool_location_(pool_location) {}

    Task<Result<Bytes>> exchange_message(std::string address, Bytes message,
                                         TimePoint deadline) override;

   private:
    Network& network_;
    Runtime& runtime_;
    std::string address_;
    std::string_view pool_location_;
  };

  struct Listener {
    Runtime* runtime = nullptr;
    Member* member = nullptr;
    std::string_view pool_location;
  };

  Network(Runtime& runtime, Recorder& recorder, PoolHistory& history)
      : runtime_(runtime), recorder_(recorder), history_(history) {}

  /// Returns an address at which no running process listens. Addresses are reused, also by other
  /// members, as ports are.
  [[nodiscard]] std::string find_free_address() const;
  /// The member listens until its runtime stops.
  void add_listener(const std::string& address, Listener listener) {
    listeners_[address] = listener;
  }

  void add_fault(NetworkFault fault) { faults_.push_back(std::move(fault)); }
  void remove_all_faults() { faults_.clear(); }
  /// True if a request that was sent until `time`, or its duplicate, can still take effect.
  [[nodiscard]] bool has_pending_request(TimePoint time) const {
    return !pending_send_times_.empty() && *pending_send_times_.begin() <= time;
  }

 private:
  [[nodiscard]] const Listener* find_listener(const std::string& address) const;
  [[nodiscard]] const NetworkFault* draw_fault(const std::string& sender,
                                               const std::string& receiver) const;
  Task<> deliver_request(std::string_view pool_location, std::string client, std::string server,
                         Bytes message, Future<Result<Bytes>> reply);
  /// Returns nullopt if the message is lost.
  Task<std::optional<Result<Bytes>>> transmit_message(std::string sender, std::string receiver,
                                                      Result<Bytes> message);

  Runtime& runtime_;
  Recorder& recorder_;
  PoolHistory& history_;
  std::map<std::string, Listener> listeners_;
  std::vector<NetworkFault> faults_;
  std::multiset<TimePoint> pending_send_times_;
};

}  // namespace blobpool::simulation
