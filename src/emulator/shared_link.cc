#include "emulator/shared_link.h"

#include <algorithm>

namespace blobpool::emulator {
namespace {

/// Bounds how late a transfer notices that its share has grown or that the limit has ended.
constexpr double kMaxPollSeconds = 0.1;

}  // namespace

SharedLink::Transfer::Transfer(std::shared_ptr<SharedLink> link, std::uint64_t byte_count,
                               TimePoint now)
    : link_(std::move(link)) {
  const std::scoped_lock lock(link_->mutex_);
  link_->advance_service(now);
  ++link_->transfer_count_;
  final_service_ = link_->service_ + static_cast<double>(byte_count);
}

SharedLink::Transfer::~Transfer() {
  const std::scoped_lock lock(link_->mutex_);
  --link_->transfer_count_;
}

Duration SharedLink::Transfer::poll_progress(TimePoint now) {
  const std::scoped_lock lock(link_->mutex_);
  link_->advance_service(now);
  const double remaining_bytes = final_service_ - link_->service_;
  if (remaining_bytes < 1 || now >= link_->end_time_) return {};
  const double share = link_->bytes_per_second_ / static_cast<double>(link_->transfer_count_);
  return from_seconds(std::min(remaining_bytes / share, kMaxPollSeconds));
}

void SharedLink::remove_limit() {
  const std::scoped_lock lock(mutex_);
  end_time_ = TimePoint::min();
}

void SharedLink::advance_service(TimePoint now) {
  if (now <= service_time_) return;
  if (transfer_count_ > 0) {
    service_ +=
        to_seconds(now - service_time_) * bytes_per_second_ / static_cast<double>(transfer_count_);
  }
  service_time_ = now;
}

}  // namespace blobpool::emulator
