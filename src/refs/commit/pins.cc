#include "refs/commit/pins.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace blobpool {

Status Pin::check_lease() const { return pin_set_->lease_->check_validity(); }

Generation Pin::get_generation() const { return pin_set_->lease_->get_head().generation; }

void Pin::require_recent_evidence() { first_touch_generation_ = pin_set_->generation_; }

Generation Pin::get_confirmed_evidence() const {
  const Generation generation = get_generation();
  if (generation > first_touch_generation_.value_or(generation)) return generation - 1;
  return generation - std::min(generation, kEvidenceWindow);
}

bool Pin::add_blob(const BlobKey& key, Generation evidence) {
  if (!pin_set_->accepts_evidence(evidence)) return contains_blob(key);
  Generation& newest_evidence = evidence_[key];
  newest_evidence = std::max(newest_evidence, evidence);
  return true;
}

bool Pin::defer_upload(const BlobKey& key, const ByteChain& content) {
  DeferredUploads& uploads = pin_set_->deferred_uploads_;
  if (uploads.find_blob(key)) return true;
  if (!pin_set_->lease_->has_low_latency() ||
      uploads.get_size() + content.size() > pin_set_->limits_.max_deferred_size) {
    return false;
  }
  uploads.add_blob(key, content.flatten());
  return true;
}

PinSet::PinSet(Runtime& runtime, std::shared_ptr<const Lease> lease,
               DeferredUploads& deferred_uploads, const LogLimits& limits)
    : runtime_(runtime),
      lease_(std::move(lease)),
      deferred_uploads_(deferred_uploads),
      limits_(limits),
      generation_(lease_->get_head().generation) {}

std::shared_ptr<Pin> PinSet::create_pin() {
  auto pin = std::make_shared<Pin>(shared_from_this(), runtime_.get_time());
  pins_.push_back(*pin);
  return pin;
}

TimePoint PinSet::get_burst_end(Duration quiet_interval, Duration max_age) const {
  if (pins_.empty()) return TimePoint::min();
  const TimePoint quiet_time = pins_.back().created_at_ + quiet_interval;
  const TimePoint now = runtime_.get_time();
  for (auto pin = pins_.rbegin(); pin != pins_.rend() && pin->created_at_ + max_age > now; ++pin) {
    if (!pin->is_queued_) return std::max(quiet_time, pin->created_at_ + max_age);
  }
  return quiet_time;
}

bool PinSet::accepts_evidence(Generation evidence) const {
  return is_in_window(evidence, generation_) ||
         !runtime_.is_enforced(SafetyRule::commit_needs_evidence);
}

std::vector<BlobKey> PinSet::advance_generation() {
  BLOBPOOL_ASSERT(generation_ == lease_->get_head().generation);
  const Generation batch_generation = generation_++;
  std::vector<BlobKey> touched_blobs;
  if (!runtime_.is_enforced(SafetyRule::touch_pinned_blobs)) return touched_blobs;
  for (Pin& pin : pins_) {
    for (auto& [key, evidence] : pin.evidence_) {
      if (is_in_window(evidence, generation_ + (pin.first_touch_generation_ ? 1 : 0))) continue;
      runtime_.record_probe("pinned_blob_touched");
      touched_blobs.push_back(key);
      evidence = batch_generation;
    }
  }
  return touched_blobs;
}

}  // namespace blobpool
