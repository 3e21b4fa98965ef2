#pragma once

#include <absl/container/flat_hash_map.h>

#include "member/maintenance/part_repacker.h"

namespace blobpool {

/// After each round that finds sparse blobs, copies this member's parts out of them and relocates
/// their refs. A failure or a crash only leaves garbage, and the next round's pass starts over.
///
/// A pass first takes the parts of which the member is the origin; followers apply those
/// relocations. It then *adopts* the parts that no followed origin repacks: explicit relinks,
/// snapshots of replicas, and replicas whose origin is dropped or no longer followed. So that only
/// one holder copies such a part, each first takes the relocations of all origins, and of the
/// holders that registered before it.
class Repacker {
 public:
  /// Starts its loop, and answers the other members.
  explicit Repacker(const MaintenanceContext& context);

 private:
  /// Maps the checksum of a manifest to the blobs of which it uses only a part, except its own
  /// blob.
  using ReusedBlobs = absl::flat_hash_map<std::uint64_t, std::vector<BlobKey>>;

  struct Selection {
    /// Absent until a ref needs it: a member with only followed replicas never reads the index.
    std::optional<gc::SparseBlobs> blobs;
    PartRefs own_parts;
    PartRefs adopted_parts;
    ReusedBlobs reused_blobs;
  };

  Task<> run_passes();
  Task<Status> run_pass(Generation generation);
  Task<Result<Selection>> select_parts();
  Task<Status> select_part(const NamedRef& named, Selection& selection);
  Task<Result<std::vector<BlobKey>>> list_reused_blobs(ManifestId id);
  Task<Status> fetch_relocations(Generation generation);
  Task<Result<proto::RelocationReply>> answer_request(proto::RelocationRequest request);

  const MaintenanceContext& context_;
  Runtime& runtime_ = context_.get_runtime();
  ReusedBlobs reused_blobs_;
  /// Those whose evidence is in the window.
  ManifestReplacements relocations_;
  /// The newest index for which each half of the pass has ended.
  Generation own_parts_generation_ = 0;
  Generation adopted_parts_generation_ = 0;
  Condition progressed_{runtime_};
};

}  // namespace blobpool
