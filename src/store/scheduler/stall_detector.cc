#include "store/scheduler/stall_detector.h"

#include <algorithm>

#include "base/log.h"
#include "format/keys.h"

namespace blobpool {
namespace {

// Over twice the p99 of LIST, the slowest operation of Amazon S3.
constexpr Duration kSmallOverdueAge = 700ms;
// A tenth of what one connection to Amazon S3 transfers.
constexpr double kOverdueBytesPerSecond = 9e6;
// 24 members probe a stalled store with 96 requests/s in all.
constexpr Duration kProbeInterval = 250ms;
// By the sixth probe, the first three are overdue, which a latency outlier does not explain.
constexpr int kStallProbeCount = 6;

}  // namespace

Duration get_overdue_age(std::uint64_t transfer_size) {
  return kSmallOverdueAge +
         from_seconds(static_cast<double>(transfer_size) / kOverdueBytesPerSecond);
}

bool StallDetector::is_stalled() const { return unanswered_probe_count_ >= kStallProbeCount; }

void StallDetector::record_timely_reply(TimePoint sent_at) {
  const bool was_stalled = is_stalled();
  unanswered_probe_count_ = 0;
  answered_sent_at_ = std::max(answered_sent_at_, sent_at);
  next_probe_at_ = std::max(next_probe_at_, sent_at + kProbeInterval);
  if (!was_stalled) return;
  runtime_.record_probe("store_stall_ended");
  log_event(LogLevel::info, "store_stall_ended", "the store answers in time again");
  stall_ended_at_ = sent_at;
  on_stall_end_();
}

void StallDetector::probe_store() {
  const TimePoint now = runtime_.get_time();
  if (now < next_probe_at_) return;
  next_probe_at_ = now + kProbeInterval;
  if (!is_stalled() && ++unanswered_probe_count_ == kStallProbeCount) {
    log_event(LogLevel::warning, "store_stalled", "no request is answered within timeout={}s",
              to_seconds(kSmallOverdueAge));
  }
  ++probe_count_;
  runtime_.spawn(send_probe());
}

Task<> StallDetector::send_probe() {
  const TimePoint sent_at = runtime_.get_time();
  const TimePoint deadline = sent_at + kSmallOverdueAge;
  const Result<GetReply> reply = co_await store_.get_object(
      {std::string(kPoolConfigKey), ByteRange{0, 1}}, {RequestClass::metadata, deadline});
  if (runtime_.get_time() < deadline) record_timely_reply(sent_at);
}

}  // namespace blobpool
