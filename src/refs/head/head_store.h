#pragma once

#include <span>
#include <string>

#include "format/head.h"
#include "pool/pool.h"

namespace blobpool {

/// The resolution of Date and Last-Modified.
inline constexpr auto kStampResolution = 1s;

/// A version of a head with the late-write rule applied. Every reader of a head gets it from
/// read_head(), so all agree on what is committed.
struct EffectiveHead {
  /// Without a void batch, and with the lease that is in force.
  Head head;
  std::string etag;
  StoreDate store_date;
  /// The version landed after its commit deadline.
  bool is_void = false;

  /// True if the head is mounted and the store's clock has not reached the end of its lease.
  [[nodiscard]] bool has_live_lease() const {
    return head.state == HeadState::mounted && store_date.date < head.lease_expires_at;
  }
};

/// A head that is absent is `corrupt`: a namespace is registered only after its head exists.
Task<Result<EffectiveHead>> read_head(Pool& pool, NamespaceId id, RequestOptions options);

/// Gives `head` a new write id and this pool's location, and returns the PUT that replaces the
/// version with `etag` by it.
PutRequest make_head_request(Pool& pool, Head& head, std::string etag);

/// Replaces a head that has no live lease with one of the next epoch, which invalidates every
/// delayed write of its holder. Uploads the carried blobs first. `state` is `fenced` or `retired`;
/// `generation` is one that the pool has reached.
///
/// Makes one attempt. On `precondition_failed` or a transient error, read the head again.
Task<Status> fence_head(Pool& pool, EffectiveHead current, HeadState state, Generation generation,
                        RequestOptions options);

/// Ensures that blobs which a head carries are in the bucket. Anyone may do so at any time.
Task<Status> upload_carried_blobs(Pool& pool, std::vector<CarriedBlob> blobs,
                                  RequestOptions options);

}  // namespace blobpool
