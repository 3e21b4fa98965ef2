#pragma once

#include <absl/container/flat_hash_set.h>

#include "gc/round/head_set.h"

namespace blobpool::gc {

using PackKeys = absl::flat_hash_set<ContentKey>;

/// Returns the node packs that the heads' directories name, or nullopt if damage hides some of
/// them.
Task<Result<std::optional<PackKeys>>> list_named_packs(Job& job, const HeadSet& heads);

}  // namespace blobpool::gc
