#pragma once

#include <span>
#include <vector>

#include "gc/index/sorter.h"
#include "gc/round/head_set.h"

namespace blobpool::gc {

/// 256 GETs in flight make about 8,000 a second.
inline constexpr std::size_t kManifestConcurrency = 256;

/// Both read a manifest from a head that carries it, or from the bucket.
Task<Result<Bytes>> read_encoded_manifest(Job& job, const HeadSet& heads, ManifestId id);
Task<Result<Manifest>> read_manifest(Job& job, const HeadSet& heads, ManifestId id);

/// Returns a change for each distinct blob that the manifest names or lies in. `change.count` is 1
/// if the manifest has appeared, -1 if it has died, and 0 if it has done both.
std::vector<BlobRecord> list_manifest_blobs(const ManifestRecord& change, const Manifest& manifest);

/// Removes the changes whose manifests need not be read, because they name no other blob and change
/// no chunk's count. Returns the changes of their blobs. `changes` is sorted.
std::vector<BlobRecord> take_self_contained_changes(std::vector<ManifestRecord>& changes,
                                                    const CollectorTuning& tuning);

/// Where expand_manifests() adds its results.
struct ExpansionOutput {
  Sorter<BlobRecord>& blobs;
  Sorter<ChunkRecord>& chunks;
  proto::IndexDamage& damage;
};

/// Reads the manifests of `changes`, and adds the changes of their blobs and chunks. It skips the
/// unreadable ones, and records them with the names of their refs.
Task<Status> expand_manifests(Job& job, const HeadSet& heads,
                              std::span<const ManifestRecord> changes, ExpansionOutput output);

}  // namespace blobpool::gc
