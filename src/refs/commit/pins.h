#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/list.hpp>
#include <memory>

#include "blobs/write/write_pin.h"
#include "refs/commit/deferred_uploads.h"
#include "refs/head/lease.h"
#include "refs/limits.h"

namespace blobpool {

class PinSet;

/// The blobs of one write in progress, each with its newest evidence.
class Pin final : public WritePin,
                  public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Pin(std::shared_ptr<PinSet> pin_set, TimePoint created_at)
      : pin_set_(std::move(pin_set)), created_at_(created_at) {}

  [[nodiscard]] Status check_lease() const override;
  [[nodiscard]] Generation get_generation() const override;
  [[nodiscard]] bool add_blob(const BlobKey& key, Generation evidence) override;
  [[nodiscard]] bool defer_upload(const BlobKey& key, const ByteChain& content) override;

  [[nodiscard]] bool contains_blob(const BlobKey& key) const { return evidence_.contains(key); }
  /// Records that the write has reached the commit queue.
  void mark_queued() const { is_queued_ = true; }
  /// Touches the blobs in every generation, so that their evidence is still accepted by a new
  /// epoch, which begins in the pool's generation and touches nothing.
  void require_recent_evidence();
  /// Evidence for every blob, which a confirmed head supports.
  [[nodiscard]] Generation get_confirmed_evidence() const;

 private:
  friend class PinSet;

  std::shared_ptr<PinSet> pin_set_;
  absl::btree_map<BlobKey, Generation> evidence_;
  TimePoint created_at_;
  /// The generation at the call of require_recent_evidence().
  std::optional<Generation> first_touch_generation_;
  mutable bool is_queued_ = false;
};

/// The pins of one epoch.
///
/// Invariant: the evidence of every pinned blob is in the window of get_generation(). The head
/// advances by one generation at a time, and the same write touches the blobs that would leave the
/// window, so no write fails because it took too long.
class PinSet : public std::enable_shared_from_this<PinSet> {
 public:
  PinSet(Runtime& runtime, std::shared_ptr<const Lease> lease, DeferredUploads& deferred_uploads,
         const LogLimits& limits);

  std::shared_ptr<Pin> create_pin();
  /// Returns the time at which each write that has just begun is queued or `max_age` old, and no
  /// write has begun for `quiet_interval`.
  [[nodiscard]] TimePoint get_burst_end(Duration quiet_interval, Duration max_age) const;

  /// The generation of the newest head write, confirmed or not.
  [[nodiscard]] Generation get_generation() const { return generation_; }
  /// Evidence that holds for every blob of every pin.
  [[nodiscard]] Generation get_pinned_evidence() const {
    return generation_ - std::min(generation_, kEvidenceWindow);
  }
  /// True if a ref with this evidence may be part of the next batch.
  [[nodiscard]] bool accepts_evidence(Generation evidence) const;

  /// Returns the blobs that a batch of the current generation must touch, in the write that moves
  /// the head to the next one.
  std::vector<BlobKey> advance_generation();

 private:
  friend class Pin;

  Runtime& runtime_;
  std::shared_ptr<const Lease> lease_;
  DeferredUploads& deferred_uploads_;
  LogLimits limits_;
  Generation generation_;
  boost::intrusive::list<Pin, boost::intrusive::constant_time_size<false>> pins_;
};

}  // namespace blobpool
