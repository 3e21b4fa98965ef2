#pragma once

#include <map>

#include "gc/index/sparse_blobs.h"
#include "member/maintenance/maintenance_context.h"

namespace blobpool {

/// The refs of parts, by their manifest.
using PartRefs = std::map<ManifestId, std::vector<NamedRef>>;

/// Copies parts out of sparse blobs and relocates their refs, within one epoch.
class PartRepacker {
 public:
  /// It adds to `relocations`, and copies no part that they already cover.
  PartRepacker(const MaintenanceContext& context, std::shared_ptr<CommitQueue> commit_queue,
               const gc::SparseBlobs& sparse_blobs, ManifestReplacements& relocations)
      : context_(context),
        commit_queue_(std::move(commit_queue)),
        sparse_blobs_(sparse_blobs),
        relocations_(relocations) {}

  /// Skips damaged parts.
  Task<Status> repack_parts(const PartRefs& parts);

 private:
  /// A chunk that several parts of the pool use. It gets a blob of its own, which they keep
  /// sharing.
  struct SharedChunk {
    explicit SharedChunk(Runtime& runtime) : lock(runtime, 1) {}
    Semaphore lock;
    std::optional<ChunkLocation> location;
  };

  Task<Status> find_shared_chunks(const PartRefs& parts);
  Task<Status> redirect_shared_chunks(Manifest& manifest, std::shared_ptr<Pin> pin);
  Task<Status> repack_part(const ManifestId& id, const std::vector<NamedRef>& refs);
  Task<Result<UploadedPart>> copy_part(const ManifestId& id, Generation evidence,
                                       std::shared_ptr<Pin> pin);

  const MaintenanceContext& context_;
  Runtime& runtime_ = context_.get_runtime();
  std::shared_ptr<CommitQueue> commit_queue_;
  const gc::SparseBlobs& sparse_blobs_;
  ManifestReplacements& relocations_;
  std::map<Hash, SharedChunk> shared_chunks_;
};

/// Logs and discards a permanent error: a damaged part must not keep the others from being
/// repacked.
Status skip_damaged_part(const NamedRef& named, Status status);

}  // namespace blobpool
