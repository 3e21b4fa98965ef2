#pragma once

#include <map>
#include <mutex>

#include "blobpool/hash.h"
#include "clickhouse/agent/connection.h"
#include "sql_endpoint/sql_request.h"

namespace blobpool::sql_endpoint {

/// Whether `address` is in `network`, an element of system.users.host_ip. False if either is
/// malformed, or `network` has a mask that is no prefix.
bool is_in_network(const std::string& address, const std::string& network);

/// ClickHouse takes the member for the client, and so for a local one. This applies the users'
/// restrictions to the real address. Thread-safe.
class HostRestrictions {
 public:
  /// Both reach the local ClickHouse: `client` without credentials, `connection` as the agent.
  HostRestrictions(http::Client& client, clickhouse::Connection& connection)
      : client_(client), connection_(connection) {}

  /// Fails with `unauthorized` unless ClickHouse accepts the credentials of `request`, and their
  /// user has a network that contains `address`. A success counts for two seconds.
  Task<Status> check_client(const SqlRequest& request, std::string address);

 private:
  Task<Status> check_login(http::ClientRequest query, const std::string& address);

  http::Client& client_;
  clickhouse::Connection& connection_;
  std::mutex mutex_;
  /// The expiry of each success, by the hash of the credentials and the address.
  std::map<Hash, TimePoint> accepted_logins_;
};

}  // namespace blobpool::sql_endpoint
