#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string_view>

#include "blobpool/time.h"

namespace blobpool::fuse {

/// Lets a client be killed while its call is blocked by an outage.
///
/// The kernel keeps a thread until its call is answered. Its own interrupt message does not help:
/// that is sent once, for any signal, and an engine must never see EINTR.
class PendingCalls {
 public:
  using CallId = std::uint64_t;

  /// `request` is as it was read from the device.
  CallId add_call(std::string_view request, TimePoint now);
  void remove_call(CallId id) { calls_.erase(id); }
  [[nodiscard]] bool has_call(CallId id) const { return calls_.contains(id); }

  /// Answers the calls that began before `time` and whose thread has a fatal signal pending. They
  /// continue, and the kernel refuses their real replies.
  void release_killed_callers(int device, TimePoint time);

 private:
  struct Call {
    pid_t thread = 0;
    TimePoint started_at;
  };

  absl::flat_hash_map<CallId, Call> calls_;
};

}  // namespace blobpool::fuse
