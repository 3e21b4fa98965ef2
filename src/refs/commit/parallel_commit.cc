#include "refs/commit/parallel_commit.h"

#include <algorithm>

namespace blobpool {
namespace {

// A retraction delays the queue by about 0.6 s, so this bounds the loss to 6% of the time.
constexpr Duration kSuspensionDuration = 10s;
// Beyond the p99 of a PUT.
constexpr Duration kMaxUploadLatency = 400ms;
// Sixteen parts of 2 MiB. Beyond it, uploads compete for bandwidth and CPU time, and their writes
// would queue behind each other's unconfirmed batches.
constexpr std::uint64_t kMaxOtherUploadSize = 32 * kMiB;
// The duration of a smaller upload is mostly latency.
constexpr std::uint64_t kMinMeasuredSize = 4 * kMiB;
constexpr double kRateEstimateStep = 1.05;
constexpr double kMinTransferRate = 1e6;
constexpr double kMaxTransferRate = 2e9;

}  // namespace

Task<Status> wait_for_uploads(UploadList uploads, TimePoint deadline) {
  for (const auto& upload : uploads) {
    if (!co_await upload->result.wait(deadline)) {
      co_return make_error(ErrorCode::storage_unavailable, "the upload of key={} timed out",
                           make_blob_key(upload->key));
    }
    CO_RETURN_IF_ERROR(Status(upload->result.get_value()));
  }
  co_return Status();
}

bool ParallelCommitPolicy::is_suspended() const {
  return runtime_.get_time() < resume_time_ || !lease_.has_fast_writes();
}

Duration ParallelCommitPolicy::get_transfer_time(std::uint64_t size) const {
  return from_seconds(static_cast<double>(size) / transfer_rate_);
}

std::optional<Duration> ParallelCommitPolicy::get_commit_delay(std::uint64_t size,
                                                               bool is_alone) const {
  if (is_suspended()) return std::nullopt;
  return is_alone && size < kMinMeasuredSize ? 0s : get_transfer_time(size);
}

bool ParallelCommitPolicy::can_commit_during_uploads(const UploadList& own_uploads,
                                                     const UploadList& pending_uploads) const {
  if (is_suspended()) return false;
  const TimePoint now = runtime_.get_time();
  std::uint64_t other_size = 0;
  for (const auto& upload : pending_uploads) {
    if (upload->result.is_ready() ||
        now >= upload->start_time + get_transfer_time(upload->size) + kMaxUploadLatency) {
      return false;
    }
    if (!std::ranges::contains(own_uploads, upload)) other_size += upload->size;
  }
  return other_size <= kMaxOtherUploadSize;
}

Task<> ParallelCommitPolicy::measure_upload(std::uint64_t size, Future<Status> result) {
  if (size < kMinMeasuredSize) co_return;
  const bool is_faster = co_await result.wait(runtime_.get_time() + lease_.get_write_latency() +
                                              get_transfer_time(size));
  transfer_rate_ =
      std::clamp(transfer_rate_ * (is_faster ? kRateEstimateStep : 1 / kRateEstimateStep),
                 kMinTransferRate, kMaxTransferRate);
}

void ParallelCommitPolicy::record_retraction() {
  runtime_.record_probe("batch_retracted");
  resume_time_ = runtime_.get_time() + kSuspensionDuration;
}

}  // namespace blobpool
