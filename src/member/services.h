#pragma once

#include <memory>

#include "blobs/blob_store.h"
#include "maintenance/collector.h"
#include "member/commit_order.h"
#include "member/create_member.h"
#include "member/request_services.h"
#include "refs/namespace.h"
#include "replication/cache/cache_client.h"
#include "replication/follow/follower.h"
#include "replication/follow/position_tracker.h"
#include "replication/handover/name_claims.h"
#include "replication/handover/promoter.h"
#include "replication/handover/succession.h"
#include "replication/peer/peer_chunk_locator.h"
#include "replication/peer/witness_group.h"
#include "replication/proof/relink_prover.h"

namespace blobpool {

class MemberMaintenance;
class PartTracker;

/// Owns the modules of a member whose pool is open. Use them on the runtime's executor.
struct Services {
  Services(std::unique_ptr<Pool> opened_pool, const MemberEnvironment& environment,
           const MemberOptions& options);

  Runtime& runtime;
  std::unique_ptr<Pool> pool;
  ReplicationStatistics replication_statistics;
  PeerChannel channel;
  Holder own_process;
  RegisterTable registers;
  WitnessGroup witnesses;
  Namespace own_namespace;
  Follower follower;
  PositionTracker position_tracker;
  NameClaims name_claims;
  Promoter promoter;
  PromiseHandlers promise_handlers;
  RelinkProver prover;
  CommitOrder commit_order;
  std::shared_ptr<MemberClient> member_client;
  std::unique_ptr<Collector> collector;
  PeerChunkLocator peer_chunk_locator;
  CacheGroup cache_group;
  CacheClient cache_client;
  std::unique_ptr<BlobStore> blobs;
  std::shared_ptr<MemberMaintenance> maintenance;
  std::unique_ptr<const CommitServices> request_services;
  /// Null until a feed is opened.
  std::shared_ptr<PartTracker> part_tracker;
};

}  // namespace blobpool
