#pragma once

#include <cstdint>

namespace blobpool {

enum class AttemptOutcome : std::uint8_t {
  succeeded,       ///< The store answered, possibly with a permanent error.
  succeeded_late,  ///< The same, after the attempt had become overdue.
  overtaken,       ///< A late success of a small transfer, while the store answers others in time.
  failed,          ///< A transient error, before the attempt had become overdue.
  timed_out,       ///< A transient error, after the attempt had become overdue.
  inconclusive,    ///< It says nothing about the store's capacity.
};

}  // namespace blobpool
