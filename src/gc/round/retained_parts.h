#pragma once

#include "gc/index/index_store.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// Returns, for each stopped member of `heads`, the distinct parts that no running member has.
/// `manifests` is the manifest table that was built from `heads`.
Task<Result<std::vector<proto::RetainedParts>>> measure_retained_parts(IndexStore& store,
                                                                       const HeadSet& heads,
                                                                       const IndexRun& manifests);

}  // namespace blobpool::gc
