#pragma once

#include <optional>
#include <string>

#include "format/head.h"
#include "pool/pool.h"
#include "refs/head/stamps.h"

namespace blobpool {

/// The batch of a commit write, until a later version of the head records it as confirmed, kept or
/// void.
struct UnconfirmedBatch {
  /// The head as it was written, with the batch.
  Head head;
  /// This process has read the batch at a Date before its commit deadline.
  bool was_seen_in_time = false;
  /// Last-Modified is after the commit deadline, and neither unreliable nor that of a copy. Only a
  /// batch of an earlier release, which was not prepared, is judged by its stamp.
  bool has_late_stamp = false;

  [[nodiscard]] const LogEntry& get_entry() const { return head.log.back(); }
  [[nodiscard]] BatchId get_id() const;
};

/// A version of a head, split into its confirmed content and an unconfirmed last batch.
struct EffectiveHead {
  /// Without the unconfirmed batch. If that batch moves the head to the next generation, this has
  /// the previous one, so the head passes no barrier before the batch is resolved.
  Head head;
  std::optional<UnconfirmedBatch> unconfirmed;
  /// The head as it was written, if that was a prepare write. Its batch is not in `head` either.
  /// Nobody has acknowledged or shown it, so readers neither await nor confirm it.
  std::optional<Head> prepared;
  std::string etag;
  StoreDate store_date;
  WallTime last_modified;
  std::uint8_t format_version = 0;
  /// For how long this process has seen no other write of the holder.
  Duration unchanged_duration{};
  /// The holder may still answer requests: its lease has not ended on every store node, and this
  /// process has not seen it go without a renewal for one TTL. A fence does not change that.
  bool may_be_served = false;
  /// The head is mounted, and this process has read it as expired for a random 2 to 4 s, without a
  /// failure. A running holder would have remounted by then.
  bool is_fence_due = false;

  /// True if the head is mounted and the reply's Date has not reached the end of its lease.
  [[nodiscard]] bool has_live_lease() const {
    return head.state == HeadState::mounted && store_date.date < head.lease_expires_at;
  }
  /// Makes the unconfirmed batch, if there is one, part of `head`.
  void accept_batch();
  /// The head with its unconfirmed batch, unless that appears to be late. It has every acknowledged
  /// transaction, which suits reports, but no ref of it may be shown or relinked.
  [[nodiscard]] const Head& get_presumed_head() const;
};

/// A head that is absent is `corrupt`: a namespace is registered only after its head exists.
Task<Result<EffectiveHead>> read_head(Pool& pool, NamespaceId id, RequestOptions options);

/// Gives `head` this pool's location, and returns the PUT that replaces the version with `etag` by
/// it. `head` must differ from every earlier version.
PutRequest make_head_request(Pool& pool, Head& head, std::string etag);

/// Ensures that blobs which a head carries are in the bucket. Anyone may do so at any time.
Task<Status> upload_carried_blobs(Pool& pool, std::vector<CarriedBlob> blobs,
                                  RequestOptions options);

}  // namespace blobpool
