#pragma once

#include <absl/container/flat_hash_set.h>

#include "gc/round/head_set.h"

namespace blobpool::gc {

struct NamedPacks {
  absl::flat_hash_set<ContentKey> keys;
  /// An unreadable directory may name the packs below this generation.
  Generation retained_bound = 0;
};

/// Returns the node packs that the directories of the readable heads name.
Task<Result<NamedPacks>> list_named_packs(Job& job, const HeadSet& heads);

}  // namespace blobpool::gc
