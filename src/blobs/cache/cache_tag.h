#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

namespace blobpool {

/// The checksum of the manifest through which a cache entry was last read. Once no ref names that
/// manifest, the entry may hold dropped bytes, and is evicted.
using CacheTag = std::uint64_t;
using CacheTags = absl::flat_hash_set<CacheTag>;

}  // namespace blobpool
