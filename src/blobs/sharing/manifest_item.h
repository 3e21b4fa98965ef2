#pragma once

#include "base/runtime.h"
#include "blobs/cache/block_cache.h"
#include "blobs/sharing/cache_item.h"

namespace blobpool {

/// Rebuilds the content of a manifest's CacheItem from the decoded `manifest` and from `blocks`.
/// Bytes of other parts are zeros. Returns nullopt if `blocks` lacks a chunk inside the item.
Task<std::optional<Bytes>> rebuild_manifest_item(Runtime& runtime, BlockCache& blocks,
                                                 ManifestId id,
                                                 std::shared_ptr<const Manifest> manifest);

}  // namespace blobpool
