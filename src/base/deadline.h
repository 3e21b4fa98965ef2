#pragma once

#include "blobpool/time.h"

namespace blobpool {

/// Returns `time + timeout`, or kNoDeadline if that overflows, as it does for Duration::max().
inline TimePoint make_deadline(TimePoint time, Duration timeout) {
  return timeout >= kNoDeadline - time ? kNoDeadline : time + timeout;
}

}  // namespace blobpool
