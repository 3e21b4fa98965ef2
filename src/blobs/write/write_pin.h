#pragma once

#include "base/errors.h"
#include "blobpool/bytes.h"
#include "format/keys.h"

namespace blobpool {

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
};

}  // namespace blobpool
