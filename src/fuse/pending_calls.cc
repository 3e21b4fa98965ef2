#include "fuse/pending_calls.h"

namespace blobpool::fuse {

RequestPointer PendingCalls::find_request(CallId id) const {
  const auto call = calls_.find(id);
  return call == calls_.end() ? nullptr : call->second.request;
}

void PendingCalls::release_killed_callers(int device, TimePoint time) {
  absl::erase_if(calls_, [&](const auto& entry) {
    return entry.second.started_at < time && release_killed_caller(device, *entry.second.request);
  });
}

}  // namespace blobpool::fuse
