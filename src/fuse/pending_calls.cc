#include "fuse/pending_calls.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cstring>

#include "fuse/thread_status.h"

namespace blobpool::fuse {

PendingCalls::CallId PendingCalls::add_call(std::string_view request, TimePoint now) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), std::min(sizeof(header), request.size()));
  calls_[header.unique] = {static_cast<pid_t>(header.pid), now};
  return header.unique;
}

void PendingCalls::release_killed_callers(int device, TimePoint time) {
  absl::erase_if(calls_, [&](const auto& entry) {
    const auto& [id, call] = entry;
    const fuse_out_header reply{sizeof(fuse_out_header), -EINTR, id};
    return call.started_at < time && read_thread_status(call.thread).has_fatal_signal &&
           ::write(device, &reply, sizeof(reply)) > 0;
  });
}

}  // namespace blobpool::fuse
