#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "blobpool/time.h"
#include "http/url.h"

namespace blobpool::http {

using Endpoint = boost::asio::ip::tcp::endpoint;
/// May block. It runs on a thread of its own, which can outlive the pool.
using Resolver = std::function<Result<std::vector<Endpoint>>(const HostPort&)>;

Result<std::vector<Endpoint>> resolve_with_system(const HostPort& host);

/// The addresses of one host, and which of them answer. It resolves the name in the background, and
/// keeps the last addresses for as long as the resolver fails. Thread-safe; use it through a
/// shared_ptr.
class AddressPool : public std::enable_shared_from_this<AddressPool> {
  struct Address;

 public:
  /// One connection's use of an address.
  class Selection {
   public:
    Selection(std::shared_ptr<AddressPool> pool, std::shared_ptr<Address> address)
        : pool_(std::move(pool)), address_(std::move(address)) {}
    Selection(const Selection&) = delete;
    Selection& operator=(const Selection&) = delete;
    ~Selection();

    [[nodiscard]] const Endpoint& get_endpoint() const;
    /// True if the address has failed or left the name's records, and another one is usable.
    [[nodiscard]] bool should_avoid() const;
    void record_reply();
    void record_failure();

   private:
    std::shared_ptr<AddressPool> pool_;
    std::shared_ptr<Address> address_;
    bool has_reply_ = false;
  };

  explicit AddressPool(HostPort host, Resolver resolver = resolve_with_system);

  /// Returns the best address for a new connection; equally good ones in rotation. Returns null if
  /// all are in `excluded`, or the first resolution is pending. Fails if that has failed.
  Result<std::unique_ptr<Selection>> select_address(std::span<const Endpoint> excluded);

 private:
  struct Address {
    Endpoint endpoint;
    /// Connections without a first reply. They accumulate on a server that accepts but hangs.
    int unanswered_count = 0;
    std::uint64_t selection_number = 0;
    TimePoint avoided_until = TimePoint::min();
    TimePoint resolved_at;
  };

  // These two require `mutex_`.
  void start_resolution_if_due(TimePoint now);
  [[nodiscard]] bool has_usable_address(TimePoint now) const;
  void store_resolution(const Result<std::vector<Endpoint>>& endpoints);

  const HostPort host_;
  const Resolver resolver_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Address>> addresses_;
  std::optional<Error> resolution_error_;
  /// kNoDeadline while a resolution is pending, and for a host that is an IP address.
  TimePoint resolved_at_ = TimePoint::min();
  std::uint64_t selection_count_ = 0;
  /// The family of the last reply, at first the resolver's preference. The other may have no route.
  bool prefers_ipv6_ = false;
};

}  // namespace blobpool::http
