#pragma once

#include <cstdint>

#include "blobpool/result.h"
#include "format/head.h"

namespace blobpool {

/// A standby's promises not to take over (spec/successor.pml). A holder whose head may name the
/// standby as its successor serves only under such a promise.
class SuccessorLeaseGrantor {
 public:
  /// Promises the holder of `epoch` to claim nothing before `end_time`. Fails with `conflict` if a
  /// takeover of that epoch may land.
  Status grant_promise(std::uint64_t epoch, TimePoint end_time);

  /// Call it with each version of the head that is read, in order. Returns true if the head names
  /// `instance_id` and every promise has ended. The holder has then stopped, and gets no further
  /// promise while this version can be replaced.
  bool claim_succession(const Head& head, std::uint64_t instance_id, TimePoint now);

 private:
  TimePoint promise_end_ = TimePoint::min();
  /// No promise is granted for this epoch or an earlier one.
  std::uint64_t refused_epoch_ = 0;
  std::uint64_t claimed_write_id_ = 0;
};

}  // namespace blobpool
