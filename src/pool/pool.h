#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "blobpool/options.h"
#include "format/pool.h"
#include "pool/catalog_client.h"
#include "pool/head_evidence.h"
#include "store/object_store.h"

namespace blobpool {

/// Fails with `invalid_argument` unless `gc_grace` is between 1 s and one year.
Status check_gc_grace(Duration gc_grace);

std::string generate_peer_secret(RandomGenerator& random);

/// Creates an object unless it exists, whoever created it. Retries until the deadline.
Task<Status> create_object(Runtime& runtime, ObjectStore& store, std::string key, Bytes content,
                           RequestOptions options);

/// An open pool: its configuration, the newest state that this process has seen, and the means to
/// reach it. Use it from the runtime's executor.
class Pool {
 public:
  /// Creates the pool's objects unless they exist, and probes the store. Fails with `conflict` if
  /// an existing pool has other values for the settings that are given.
  static Task<Result<std::unique_ptr<Pool>>> initialize(Runtime& runtime, ObjectStore& store,
                                                        std::string location, PoolSettings settings,
                                                        TimePoint deadline);

  /// Reads the configuration and state. Fails with `not_found` if the prefix holds no pool.
  /// `store` is a RequestScheduler; `location` identifies its bucket and prefix.
  static Task<Result<std::unique_ptr<Pool>>> open(Runtime& runtime, ObjectStore& store,
                                                  std::string location, TimePoint deadline);

  Pool(Runtime& runtime, ObjectStore& store, std::string location, PoolConfig config,
       GetReply config_reply);

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  [[nodiscard]] const std::string& get_location() const { return location_; }
  /// Its `gc_grace` follows the cached state.
  [[nodiscard]] const PoolConfig& get_config() const { return config_; }

  /// The version of the configuration object, which a migration rewrites last.
  [[nodiscard]] std::uint8_t get_format_version() const;
  Task<Status> rewrite_config(RequestOptions options);

  /// For metadata requests that begin now. Their timeout leaves half of a lease for a second
  /// attempt.
  [[nodiscard]] RequestOptions make_request_options() const {
    return {.deadline = runtime_.get_time() + config_.lease_ttl / 2};
  }

  /// Fails with `unsupported` if the store ignores conditions.
  Task<Status> probe_store(TimePoint deadline);

  /// A member refreshes it about once per renewal interval. Its generation never decreases.
  [[nodiscard]] std::shared_ptr<const PoolState> get_cached_state() const { return state_; }
  /// Notified when the cached state changes.
  Condition& get_state_changed() { return state_changed_; }

  /// Returns a state that was current at some moment during the call.
  Task<Result<PoolState>> read_state(RequestOptions options);

  /// Changes `state` and returns true, or returns false if no change is needed.
  using StateMutation = std::function<Result<bool>(PoolState& state)>;

  /// Applies `mutate` by compare-and-swap, and returns the resulting state. After a conflict or an
  /// unknown outcome it calls `mutate` again on the newer state, which may already include the
  /// change. After a transient error the change may still land.
  Task<Result<PoolState>> update_state(StateMutation mutate, RequestOptions options);

  CatalogClient& get_catalog_client() { return catalog_client_; }

  /// The reference stays valid.
  HeadObservation& get_head_observation(NamespaceId id) { return head_observations_[id]; }

  /// Without a client, the status of every batch is `unknown`.
  void set_batch_status_client(std::unique_ptr<BatchStatusClient> client) {
    batch_status_client_ = std::move(client);
  }
  Task<BatchStatus> query_batch_status(Holder process, BatchId batch);
  Task<RegisterStatus> query_register(WitnessRegister witness, Sequence sequence);

 private:
  Task<Result<std::pair<PoolState, std::string>>> read_state_and_etag(RequestOptions options);
  void cache_state(const PoolState& state);

  Runtime& runtime_;
  ObjectStore& store_;
  std::string location_;
  PoolConfig config_;
  GetReply config_reply_;
  std::shared_ptr<const PoolState> state_;
  Condition state_changed_;
  CatalogClient catalog_client_{runtime_, store_};
  std::map<NamespaceId, HeadObservation> head_observations_;
  std::unique_ptr<BatchStatusClient> batch_status_client_;
};

}  // namespace blobpool
