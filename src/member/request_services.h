#pragma once

#include "blobs/blob_store.h"
#include "replication/follow/follower.h"

// The modules that each kind of request may use, on the runtime's executor. A member has one object
// of the last type, whose address identifies it.

namespace blobpool {

class CommitOrder;
class NameClaims;
class PositionTracker;
class RelinkProver;

/// For requests about refs: listings, positions, changes and snapshots.
struct CatalogServices {
  Runtime& runtime;
  Pool& pool;
  Namespace& own_namespace;
  const Follower& follower;
  PositionTracker& position_tracker;
  /// May be null.
  TableIdParser parse_table_id;
  NameClaims& name_claims;
};

/// For requests that read or stage the content of parts.
struct PartServices : CatalogServices {
  BlobStore& blobs;
};

/// For commits, which may relink another member's parts.
struct CommitServices : PartServices {
  RelinkProver& prover;
  ReplicationStatistics& replication_statistics;
  CommitOrder& commit_order;
};

}  // namespace blobpool
