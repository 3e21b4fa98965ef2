#pragma once

#include <memory>
#include <mutex>

#include "blobpool/time.h"

namespace blobpool::emulator {

/// Divides a byte rate equally among concurrent transfers, as TCP does, so that a small request
/// does not wait for the large ones that began before it. Thread-safe.
class SharedLink {
 public:
  class Transfer {
   public:
    Transfer(std::shared_ptr<SharedLink> link, std::uint64_t byte_count, TimePoint now);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    /// Returns the time until the next call, or zero once the transfer is complete.
    Duration poll_progress(TimePoint now);

   private:
    std::shared_ptr<SharedLink> link_;
    double final_service_ = 0;
  };

  SharedLink(double bytes_per_second, TimePoint end_time)
      : bytes_per_second_(bytes_per_second), end_time_(end_time) {}

  /// Removes the limit, also for transfers in progress.
  void remove_limit();

 private:
  void advance_service(TimePoint now);

  std::mutex mutex_;
  double bytes_per_second_;
  TimePoint end_time_;
  std::size_t transfer_count_ = 0;
  /// The bytes that a transfer would have received had it been active from the start.
  double service_ = 0;
  TimePoint service_time_;
};

}  // namespace blobpool::emulator
