#pragma once

#include "refs/runs/node_cache.h"
#include "refs/state/layered_refs.h"

namespace blobpool {

/// Starts to load the index of every run of `refs` into their cache, and then as many leaves as fit
/// in its free space. The disk gets all packs that fit there, and loses every other.
void start_prefetch(const LayeredRefs& refs);

}  // namespace blobpool
