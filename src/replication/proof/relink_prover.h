#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/concurrency.h"
#include "blobpool/statistics.h"
#include "refs/state/namespace_state.h"
#include "replication/follow/table_filter.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// "The source had these refs committed in generation `evidence`, and their blobs were stored."
struct RelinkProof {
  /// Lacks the requested names that the source did not have.
  std::map<RefName, RefList> refs;
  Generation evidence = 0;
  /// Set if the source may show relinks that the proof lacks: what it follows, and the versions
  /// that it has committed in the requested tables.
  SourceFilters filters;
  std::map<std::string, NamespaceSummary::VersionVector> version_vectors;
  /// Set if the source has no lease: the pairs of a requested table and a followed member of which
  /// it has shown no change. A member commits such a dependency before it shows the first.
  std::set<std::pair<std::string, std::string>> independent_tables;
};

/// Fetches the proofs for explicit relinks: from the source if it answers, and otherwise from a
/// copy of its namespace that is refreshed from the bucket, once for all callers that wait.
class RelinkProver {
 public:
  RelinkProver(Pool& pool, PeerChannel& channel, ReplicationStatistics& statistics)
      : pool_(pool), runtime_(pool.get_runtime()), channel_(channel), statistics_(statistics) {}

  /// The proof reflects a state that the source had during the call. Fails with `not_found` for an
  /// unknown member, and with `unproven` if the source's state cannot be fetched.
  Task<Result<RelinkProof>> prove_refs(std::string source_name, std::vector<RefName> names);

 private:
  struct Source {
    NamespaceId namespace_id{};
    std::string address;
    TimePoint peer_retry_time = TimePoint::min();
    bool is_released = false;
    bool has_live_lease = false;
    bool is_refreshing = false;
    /// Kept only while refreshes follow one another.
    NamespaceState state;
    std::optional<LogObject> directory;
    /// The calls that the next refresh answers.
    std::vector<std::pair<std::vector<RefName>, Future<Result<RelinkProof>>>> waiters;
  };

  Task<Result<RelinkProof>> prove_committed_refs(std::string source_name,
                                                 std::vector<RefName> names);
  /// Like ask_bucket(), but a transient error is `unproven`.
  Task<Result<RelinkProof>> prove_stored_refs(std::string source_name, std::vector<RefName> names);
  /// True if a member that the source follows has dropped a part in `proof` or given it
  /// other content, which the source may show before it commits it.
  Task<Result<bool>> has_pending_change(const RelinkProof& proof);
  /// Returns nullopt if the holder's address is unknown, or if this or a recent call has failed.
  Task<std::optional<RelinkProof>> ask_available_peer(const std::string& source_name,
                                                      const std::vector<RefName>& names);
  Task<Result<RelinkProof>> ask_peer(const Source& source, const std::vector<RefName>& names);
  Task<Result<RelinkProof>> ask_bucket(const std::string& source_name, std::vector<RefName> names);
  Task<> serve_waiters(std::string source_name);
  /// Returns the evidence for the refreshed copy.
  Task<Result<Generation>> refresh_source(const std::string& source_name, Source& source);

  Pool& pool_;
  Runtime& runtime_;
  PeerChannel& channel_;
  ReplicationStatistics& statistics_;
  std::shared_ptr<NodeCache> node_cache_ = std::make_shared<NodeCache>(pool_);
  std::map<std::string, Source> sources_;
};

}  // namespace blobpool
