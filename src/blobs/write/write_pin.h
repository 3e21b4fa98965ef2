#pragma once

#include <memory>
#include <optional>

#include "base/concurrency.h"
#include "blobpool/bytes.h"
#include "format/keys.h"
#include "store/object_store.h"

namespace blobpool {

/// The PUT of a pack. After a transient error it is repeated for as long as this object lives.
struct PackUpload {
  BlobKey key;
  std::uint64_t size = 0;
  TimePoint start_time;
  /// Of the first attempt.
  TimePoint deadline;
  /// Success, or a permanent error.
  Future<Status> result;
  Hedging hedging = Hedging::late;
  /// The store's Date in the successful reply.
  WallTime stored_date;

  [[nodiscard]] bool is_stored() const { return result.is_ready() && result.get_value(); }
};

/// Protects the blobs of one write in progress from the collector, for as long as the pin lives
/// and the lease under which it was created lasts. Only pinned blobs may be committed.
class WritePin {
 public:
  virtual ~WritePin() = default;

  /// `not_mounted` once the lease has lapsed: the write has failed permanently.
  [[nodiscard]] virtual Status check_lease() const = 0;

  /// The generation for the key of a new blob. It is the evidence for that key, so pin the key
  /// before the next suspension, and before its upload.
  [[nodiscard]] virtual Generation get_generation() const = 0;

  /// `evidence` is a generation in which a committed ref named the blob, or the generation of its
  /// key if this write uploads it. Returns false if that is too old: the blob may be gone.
  [[nodiscard]] virtual bool add_blob(const BlobKey& key, Generation evidence) = 0;

  /// Offers a small pinned blob to the namespace. If this returns true, the namespace uploads it,
  /// and carries it inside the head if the commit comes first, so that the write need not wait for
  /// the PUT. Otherwise the caller uploads it.
  [[nodiscard]] virtual bool defer_upload(const BlobKey& key, const ByteChain& content) = 0;

  /// Makes every commit of this write depend on the upload of a pinned blob.
  virtual void add_upload(std::shared_ptr<const PackUpload> upload) = 0;
  /// How long after its start an upload of `size` bytes probably needs no more time than a commit,
  /// which can then run beside it. Returns nullopt if the write should wait for the upload.
  [[nodiscard]] virtual std::optional<Duration> get_commit_delay(std::uint64_t size) const = 0;
};

}  // namespace blobpool
