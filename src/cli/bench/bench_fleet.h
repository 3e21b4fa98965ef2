#pragma once

#include <filesystem>
#include <mutex>

#include "load_generator/benchmark.h"
#include "server/daemon.h"

namespace blobpool::cli {

/// The members that `blobpool bench` drives.
struct BenchFleetOptions {
  /// Its `server_url` is the writer if no other option names one.
  api::ClientOptions client;
  /// To each member. A pending insert occupies one, so this allows 10,000 inserts/s at 400 ms.
  std::size_t max_connection_count = 4096;
  std::vector<std::string> writer_urls;
  std::vector<std::string> reader_urls;
  /// The directory of a running `blobpool cluster`.
  std::filesystem::path cluster_directory;
  std::string emulator_url;
  /// Writers that run inside this process, in `store`, and keep their state in `state_directory`.
  std::vector<std::string> embedded_writer_names;
  StoreOptions store;
  std::filesystem::path state_directory;
};

/// Owns the drivers of the members, and the embedded members themselves.
class BenchFleet {
 public:
  /// `threads` must outlive the fleet.
  explicit BenchFleet(IoThreads& threads) : threads_(threads) {}

  Task<Status> connect_members(BenchFleetOptions options);
  /// Releases the leases of the embedded members.
  Task<Status> release_members();

  [[nodiscard]] const bench::Fleet& get_fleet() const { return fleet_; }
  [[nodiscard]] std::map<std::string, std::uint64_t> get_retry_counts() const;
  /// Returns the emulator's totals, or nullopt if there is no emulator or it does not answer.
  [[nodiscard]] Task<std::optional<bench::StoreUsage>> fetch_store_usage() const;

 private:
  Result<api::Client> create_client(const BenchFleetOptions& fleet_options, std::string url);
  Task<Status> start_embedded_writer(const BenchFleetOptions& options, std::string name);

  IoThreads& threads_;
  std::vector<std::unique_ptr<server::Daemon>> daemons_;
  bench::Fleet fleet_;
  std::optional<api::Client> emulator_;
  mutable std::mutex mutex_;
  std::map<std::string, std::uint64_t> retry_counts_;
};

}  // namespace blobpool::cli
