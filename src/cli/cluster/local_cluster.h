#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <filesystem>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "api/documents.h"
#include "base/io_threads.h"
#include "blobpool/options.h"
#include "cli/cluster/child_process.h"
#include "cli/stop_signals.h"

namespace blobpool::cli {

struct ClusterOptions {
  std::filesystem::path directory;
  std::size_t writer_count = 1;
  std::size_t reader_count = 2;
  /// The first member's port; the other listeners follow it. Zero selects free ports.
  std::uint16_t base_port = 0;
  std::string latency = "none";
  bool has_store_tls = false;
  bool is_in_memory = false;
  bool has_gateways = false;
  PoolSettings settings;
  /// Further flags of each `blobpool serve`.
  std::vector<std::string> serve_arguments;
};

/// The emulator and the members of one pool, each a child process on loopback. Every reader follows
/// every writer. Use it on the executor of `signals`.
class LocalCluster {
 public:
  struct Node {
    std::string name;
    /// "store", "writer" or "reader".
    std::string role;
    std::string url;
    std::string gateway_url;
    ProcessSpecification specification;
    std::optional<ChildProcess> process;
  };

  LocalCluster(ClusterOptions options, StopSignals& signals);

  /// Returns once every member is live, or with `not_mounted` after a stop signal.
  Task<Status> start();
  /// Reports members that exit. Returns after a stop signal, and fails if the emulator exits.
  Task<Status> supervise_processes();
  /// Lets the members release their leases before the emulator stops.
  Task<> stop();

  [[nodiscard]] const Node& get_store() const { return store_; }
  [[nodiscard]] const std::list<Node>& get_members() const { return members_; }
  /// The pool, the credentials, and each process's URL, pid and command.
  [[nodiscard]] json::value describe_cluster() const;

 private:
  [[nodiscard]] std::map<std::string, std::string> make_store_environment(
      const std::string& access_key) const;
  Result<std::string> reserve_address();
  Status plan_members(const std::string& role, std::size_t count);
  Status plan_store();
  Task<Status> wait_until_ready(Node& node, std::vector<std::string> probe_segments);

  ClusterOptions options_;
  StopSignals& signals_;
  IoThreads threads_{1, "probe"};
  std::filesystem::path program_path_;
  /// Empty without TLS.
  std::string store_certificate_file_;
  /// Bound but not listening, so that only a socket with SO_REUSEADDR can take the port.
  std::vector<asio::ip::tcp::acceptor> reservations_;
  Node store_;
  std::list<Node> members_;
};

}  // namespace blobpool::cli
