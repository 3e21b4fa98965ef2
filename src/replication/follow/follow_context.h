#pragma once

#include <list>
#include <memory>

#include "blobpool/statistics.h"
#include "refs/namespace.h"
#include "replication/follow/fresh_parts.h"
#include "replication/follow/source_blobs.h"
#include "replication/follow/table_filter.h"
#include "replication/peer/peer_channel.h"

namespace blobpool {

/// A resynchronization in progress. Its source follows others, so it brings their logs as well.
struct PendingComparison {
  /// Those of the source's cursors that have the filter of the comparison.
  std::vector<FollowCursor> cursors;
  Future<bool> has_succeeded;
};

/// What the followers of all sources share.
struct FollowContext {
  const std::string& own_name;
  Pool& pool;
  PeerChannel& channel;
  NamespaceMemory& memory;
  SourceBlobs& source_blobs;
  FreshParts& fresh_parts;
  /// Limits the sources that are in memory whole, by get_scan_size().
  Semaphore& source_copies;
  ReplicationStatistics& statistics;
  /// Adds a source's copy of the catalog to the member's. That can change or stop any follower.
  std::function<void(const Catalog& copy, const TableFilter& filter)> merge_catalog;
  std::shared_ptr<std::list<PendingComparison>> comparisons =
      std::make_shared<std::list<PendingComparison>>();
};

}  // namespace blobpool
