#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "blobs/deduplication/chunk_locator.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// Looks chunks up in the recent parts of the other writers, whether or not they are followed.
///
/// A member becomes a writer with its first lookup. It then reads each registered head once and
/// probes the holder. Every request introduces its sender, so a member that answers that it is no
/// writer is left alone until it sends a request itself. A member that never writes makes no
/// request at all. Use it from the runtime's executor.
class PeerChunkLocator final : public ChunkLocator {
 public:
  /// `member` and `address` are this member's name and advertised URL.
  PeerChunkLocator(Pool& pool, PeerChannel& channel, std::string member, std::string address);

  /// Answers other members' lookups from `own_chunks`, which must outlive the runtime's tasks.
  void serve_chunks(ChunkLocator& own_chunks);

  Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                            TimePoint deadline) override;

 private:
  struct Lookup;
  using LookupQueue = std::vector<std::shared_ptr<Lookup>>;

  /// A member that is, or may be, a writer. One task serves it, with one request at a time.
  struct Peer {
    explicit Peer(Runtime& runtime) : has_work(runtime) {}

    /// Empty while the peer is unreachable.
    std::string address;
    bool is_writer = false;
    bool is_probed = false;
    LookupQueue queue;
    Condition has_work;
    TimePoint request_sent_at = kNoDeadline;
    std::size_t consecutive_slow_count = 0;
  };

  Task<Result<Bytes>> answer_lookup(ChunkLocator& own_chunks, Bytes encoded_request);
  Task<> watch_registrations();
  void add_registered_peers();
  Peer& add_peer(const std::string& name);
  Task<> serve_peer(std::string name);
  Task<bool> resolve_address(std::string name, Peer& peer);
  Task<Status> exchange_lookups(Peer& peer);
  void end_probe(Peer& peer);

  Pool& pool_;
  Runtime& runtime_;
  PeerChannel& channel_;
  std::string member_;
  std::string address_;
  /// The time of the first lookup.
  std::optional<TimePoint> writing_since_;
  std::map<std::string, Peer> peers_;
  std::set<NamespaceId> known_namespaces_;
  std::size_t unprobed_count_ = 0;
  Condition probe_ended_;
};

}  // namespace blobpool
