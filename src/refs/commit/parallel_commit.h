#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "blobs/write/write_pin.h"
#include "refs/head/lease.h"

// A parallel commit writes the head beside the last PUTs of the blobs that it names
// (spec/parallel_commit.pml, journal/parallel-commit.md).

namespace blobpool {

using UploadList = std::vector<std::shared_ptr<const PackUpload>>;

/// Returns once all `uploads` are stored. Fails with a permanent error of one, or at `deadline`.
Task<Status> wait_for_uploads(UploadList uploads, TimePoint deadline);

/// Decides when a commit may run beside an upload. No other head write can start until that upload
/// has ended, so it must be expected to end with the commit's own.
class ParallelCommitPolicy {
 public:
  ParallelCommitPolicy(Runtime& runtime, const Lease& lease) : runtime_(runtime), lease_(lease) {}

  /// See WritePin::get_commit_delay(). `is_alone` means that no other upload is pending.
  [[nodiscard]] std::optional<Duration> get_commit_delay(std::uint64_t size, bool is_alone) const;
  /// Whether a commit may run beside its `own_uploads`, which are among the member's
  /// `pending_uploads`. False if any of those is overdue, or if other writes have a backlog.
  [[nodiscard]] bool can_commit_during_uploads(const UploadList& own_uploads,
                                               const UploadList& pending_uploads) const;

  /// Adapts the estimate of the transfer rate to an upload of `size` bytes that starts now.
  Task<> measure_upload(std::uint64_t size, Future<Status> result);
  /// Suspends parallel commits for a while.
  void record_retraction();

 private:
  [[nodiscard]] bool is_suspended() const;
  [[nodiscard]] Duration get_transfer_time(std::uint64_t size) const;

  Runtime& runtime_;
  const Lease& lease_;
  /// A running estimate of the median, in bytes per second. It starts at that of Amazon S3.
  double transfer_rate_ = 90e6;
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace blobpool
