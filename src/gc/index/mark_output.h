#pragma once

#include "format/log.h"
#include "gc/index/index_damage.h"
#include "gc/index/sorter.h"

namespace blobpool::gc {

/// Where the readers of logs and checkpoints add their results.
struct MarkOutput {
  /// The changes of the manifests' ref counts.
  Sorter<ManifestRecord>& refs;
  /// The blobs that writes in progress have named.
  Sorter<BlobRecord>& blobs;
  proto::IndexDamage& damage;

  /// Adds `count` for each ref. A `last_seen` of zero does not extend the life of its blobs.
  [[nodiscard]] Task<Status> add_refs(Job& job, std::vector<NamedRef> named_refs,
                                      std::int32_t count, Generation last_seen) const;

  /// Records the failed read of an object of `member_name` that names only blobs below generation
  /// `bound`. Returns `status` instead, unless it is damage.
  [[nodiscard]] Status absorb_damage(const Status& status, std::string_view member_name,
                                     Generation bound) const;
};

/// The pool is at most one generation ahead of a head that writes a log object in `generation`.
constexpr Generation get_blob_bound(Generation generation) { return generation + 2; }

}  // namespace blobpool::gc
