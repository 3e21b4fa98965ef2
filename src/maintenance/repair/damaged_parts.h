#pragma once

#include <map>
#include <set>

#include "gc/index/index_store.h"
#include "maintenance/member_client.h"

namespace blobpool::gc {

/// A range of a blob, by its offset.
using BlobPosition = std::pair<BlobKey, std::uint32_t>;

struct DamagedParts {
  /// The chunks and manifests that are unreadable in the bucket, each with the key under which
  /// the IndexStore has its content, if a cache had it.
  std::map<BlobPosition, std::optional<ContentKey>> ranges;
  /// Of the blobs of `ranges`.
  std::map<BlobKey, std::uint32_t> blob_sizes;

  /// A part that the caches do not complete.
  struct IncompletePart {
    Hash content_hash;
    /// Without its refs.
    LostPart report;
  };
  std::map<ManifestId, IncompletePart> incomplete_parts;
};

/// Reads every live manifest, and its chunks in `suspect_blobs`, and looks for the unreadable ones
/// in the caches of the running members.
Task<Result<DamagedParts>> find_damaged_parts(IndexStore& store, MemberClient& members,
                                              const HeadSet& heads,
                                              const std::set<BlobKey>& suspect_blobs);

/// Returns false if the chunk is missing or damaged in the bucket, and no head carries it.
Task<Result<bool>> is_chunk_intact(Job& job, const HeadSet& heads, const Chunk& chunk);

/// Visits the refs of a current version of each namespace of `heads`, with that version.
Task<Status> scan_current_refs(
    Job& job, const HeadSet& heads,
    std::function<Task<Status>(const MemberHead&, std::vector<NamedRef>)> visit);

}  // namespace blobpool::gc
