#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/time.h"

// Counts are totals since the process started, unless they describe a queue or a size.

namespace blobpool {

struct RequestClassStatistics {
  std::string name;
  std::uint64_t attempt_count = 0;
  std::uint64_t throttled_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t hedge_count = 0;
  std::uint64_t queued_count = 0;
};

/// What a member's recent requests show of the store.
enum class StoreState : std::uint8_t {
  healthy,
  throttled,    ///< Some requests fail.
  unavailable,  ///< Every request fails.
  stalled,      ///< No request is answered in time.
  recovering,   ///< Requests succeed again, after `unavailable` or `stalled`.
};

/// Returns the enumerator's name.
std::string_view get_store_state_name(StoreState state);

struct StoreHealthStatus {
  StoreState state = StoreState::healthy;
  /// Time since the state began.
  Duration state_age{};
  /// Empty while the store is healthy.
  std::string last_error;
};

/// The attempts of all request classes.
struct OperationCounts {
  std::uint64_t put_count = 0;
  std::uint64_t get_count = 0;
  std::uint64_t list_count = 0;
  std::uint64_t delete_count = 0;
};

struct StoreStatistics {
  std::vector<RequestClassStatistics> classes;
  OperationCounts operations;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  StoreHealthStatus health;
};

struct BlobStatistics {
  /// File bytes that callers wrote.
  std::uint64_t written_bytes = 0;
  /// Those of them that were already stored.
  std::uint64_t deduplicated_bytes = 0;
  /// File bytes that repacking copied. They also count as read and as written.
  std::uint64_t repacked_bytes = 0;
  std::uint64_t uploaded_blob_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t cache_hit_bytes = 0;
  std::uint64_t buffered_bytes = 0;
  /// Disk space that the cache occupies, and frees when the disk fills.
  std::uint64_t disk_cache_bytes = 0;
};

struct NamespaceStatistics {
  /// Time until the lease lapses; zero without a lease.
  Duration lease_margin{};
  std::uint64_t lane_depth = 0;
  std::uint64_t head_write_count = 0;
  std::uint64_t transaction_count = 0;
  std::uint64_t head_size = 0;
  /// The other processes that the next commit would name as witnesses.
  std::uint64_t witness_count = 0;
  /// The commits that took a further head write, because a witness had not recorded them.
  std::uint64_t witness_failure_count = 0;
};

struct FollowStatistics {
  std::string source;
  /// Time since this member last knew that it had every transaction of the source. Zero while a
  /// peer connection is waiting for the next one.
  Duration lag{};
  std::uint64_t applied_sequence = 0;
  bool is_peer_connected = false;
};

struct PeerCacheStatistics {
  /// The other members of the cache group that this one may ask.
  std::uint64_t peer_count = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t sent_bytes = 0;
  /// Reads that went to the store as well, because a peer was slow or over its budget.
  std::uint64_t hedge_count = 0;
  /// Requests that a peer did not answer.
  std::uint64_t failure_count = 0;
  std::uint64_t corrupt_reply_count = 0;
};

struct ReplicationStatistics {
  std::vector<FollowStatistics> sources;
  std::uint64_t proof_count = 0;
  std::uint64_t unproven_count = 0;
  /// Relinked parts whose name already had other content.
  std::uint64_t conflict_count = 0;
  std::uint64_t resynchronization_count = 0;
  /// Of the oldest relink that is visible, but not yet in this member's own log.
  Duration uncommitted_relink_age{};
  PeerCacheStatistics peer_cache;
};

struct MemberStatistics {
  StoreStatistics store;
  BlobStatistics blobs;
  NamespaceStatistics refs;
  ReplicationStatistics replication;
};

}  // namespace blobpool
