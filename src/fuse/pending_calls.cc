#include "fuse/pending_calls.h"

#include <fmt/format.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

namespace blobpool::fuse {
namespace {

/// The kernel turns every fatal signal into a SIGKILL for each thread of the process.
bool is_being_killed(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  std::uint64_t signals = 0;
  for (std::string word; status >> word;) {
    if (word == "SigPnd:") status >> std::hex >> signals;
  }
  return (signals & (1U << (SIGKILL - 1U))) != 0;
}

}  // namespace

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
    return call.started_at < time && is_being_killed(call.thread) &&
           ::write(device, &reply, sizeof(reply)) > 0;
  });
}

}  // namespace blobpool::fuse
