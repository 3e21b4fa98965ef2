#pragma once

#include "blobs/blob_store.h"
#include "replication/cache/cache_group.h"

namespace blobpool {

/// Answers the cache group's requests for items from `blobs`, at a limited rate. The arguments must
/// outlive the runtime's tasks.
void serve_cache_items(Runtime& runtime, PeerChannel& channel, const CacheGroup& group,
                       BlobStore& blobs, PeerCacheStatistics& statistics);

}  // namespace blobpool
