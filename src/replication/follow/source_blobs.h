#pragma once

#include <map>
#include <optional>

#include "refs/namespace.h"

namespace blobpool {

/// The blobs that the heads of a follower's sources carry. The follower reads them from here, and
/// commits no relink that may name one until it is in the bucket. If a source does not report its
/// upload, the follower checks the bucket, and as a last resort uploads the blob itself.
class SourceBlobs {
 public:
  SourceBlobs(Pool& pool, Namespace& own_namespace) : pool_(pool), own_namespace_(own_namespace) {}

  /// `check_delay` is the time that the source gets to report the upload.
  void add_blob(NamespaceId source, CarriedBlob blob, Duration check_delay);
  /// Records that every blob of the source's transactions up to `sequence` is in the bucket.
  void confirm_uploads(NamespaceId source, Sequence sequence);

  [[nodiscard]] bool is_uploaded(NamespaceId source, Sequence sequence) const;
  [[nodiscard]] std::optional<Bytes> find_blob(const BlobKey& key) const;

 private:
  using Key = std::pair<BlobKey, NamespaceId>;

  Task<> ensure_upload(Key key, Duration check_delay);
  void notify_commit_queue();

  Pool& pool_;
  Namespace& own_namespace_;
  std::map<Key, CarriedBlob> blobs_;
};

}  // namespace blobpool
