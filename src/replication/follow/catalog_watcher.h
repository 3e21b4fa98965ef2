#pragma once

#include "refs/namespace.h"

namespace blobpool {

/// Refreshes both caches concurrently.
Task<Status> read_state_and_catalog(Pool& pool);

/// Refreshes the cached catalog after a mount of member `name`, and records its namespace id there.
/// The tables of an earlier namespace with that name become ambiguous. A damaged catalog is no
/// error, because the member's log has the entries that it needs for its existing tables.
Task<Status> bind_namespace(Pool& pool, std::string name, const Lease& lease);

/// Tells the members of a move that no log brings to them, without polling the catalog: it reads
/// that when PoolState::move_revision has grown, and raises that number after a move.
class CatalogWatcher {
 public:
  /// Starts its loop on the pool's runtime.
  CatalogWatcher(Pool& pool, Namespace& own_namespace);

  /// Call it after an update of unknown outcome. A rewrite of the catalog then either finds that
  /// update, or keeps it from landing.
  void request_rewrite();

 private:
  Task<> run();
  Task<Status> synchronize_revisions();

  Pool& pool_;
  Namespace& own_namespace_;
  /// The greatest move revision that the pool's state is known to have, and that has been read.
  std::uint64_t synchronized_revision_ = 0;
  bool is_rewrite_requested_ = false;
};

}  // namespace blobpool
