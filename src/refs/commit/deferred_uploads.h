#pragma once

#include <map>
#include <optional>

#include "format/head.h"
#include "pool/pool.h"

namespace blobpool {

/// The small blobs whose PUT runs beside the commit that names them. Each stays here until its PUT
/// is confirmed, across epochs; meanwhile every head that names it carries it.
class DeferredUploads {
 public:
  /// `changed` is notified when an upload is confirmed.
  DeferredUploads(Pool& pool, Condition& changed) : pool_(pool), changed_(changed) {}

  /// Starts the upload, unless it is in progress.
  void add_blob(const BlobKey& key, Bytes content);
  [[nodiscard]] std::optional<Bytes> find_blob(const BlobKey& key) const;
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// The bytes that heads carry, or will for the commits that are queued.
  [[nodiscard]] std::uint64_t get_reserved_size() const { return reserved_size_; }

  /// Reserves space in the head for the blobs for which `is_named` holds. Returns false, without
  /// an effect, if they would grow the reservations beyond `max_size`.
  [[nodiscard]] bool try_reserve(const std::function<bool(const BlobKey&)>& is_named,
                                 std::uint64_t max_size);

  /// Records that transaction `sequence` names the blobs for which `is_named` holds.
  void mark_named(Sequence sequence, const std::function<bool(const BlobKey&)>& is_named);
  /// Forgets the transactions of earlier epochs, and takes over what a new lease's head carries.
  void adopt_head(const Head& head);

  /// What a head whose log ends at `sequence` must carry.
  [[nodiscard]] std::vector<CarriedBlob> get_carried_blobs(Sequence sequence) const;
  /// The newest transaction up to `sequence` before which every named blob is in the bucket.
  [[nodiscard]] Sequence get_uploaded_sequence(Sequence sequence) const;

 private:
  struct Upload {
    Bytes content;
    std::optional<Sequence> first_sequence;
    bool is_reserved = false;
  };

  void reserve_space(Upload& upload);
  Task<> upload_blob(BlobKey key, Bytes content);

  Pool& pool_;
  Condition& changed_;
  std::map<BlobKey, Upload> uploads_;
  std::uint64_t size_ = 0;
  std::uint64_t reserved_size_ = 0;
};

}  // namespace blobpool
