#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "fuse/transport/request_slots.h"

namespace blobpool::fuse {

/// Lets a client be killed while its call is blocked by an outage.
///
/// The kernel keeps a thread until its call is answered. Its own interrupt message does not help:
/// that is sent once, for any signal, and an engine must never see EINTR.
class PendingCalls {
 public:
  using CallId = std::uint64_t;

  void add_call(const RequestPointer& request, TimePoint now) {
    calls_[request->id] = {request, now};
  }
  void remove_call(CallId id) { calls_.erase(id); }
  /// Returns nullptr unless the call is pending.
  [[nodiscard]] RequestPointer find_request(CallId id) const;
  [[nodiscard]] std::vector<CallId> list_writes(const std::set<filesystem::Inode>& inodes) const;

  /// Answers the calls that began before `time` and whose thread has a fatal signal pending. They
  /// continue, and the kernel refuses their real replies.
  void release_killed_callers(int device, TimePoint time);

 private:
  struct Call {
    RequestPointer request;
    TimePoint started_at;
  };

  absl::flat_hash_map<CallId, Call> calls_;
};

}  // namespace blobpool::fuse
