#include "fuse/pending_calls.h"

#include <linux/fuse.h>

namespace blobpool::fuse {

RequestPointer PendingCalls::find_request(CallId id) const {
  const auto call = calls_.find(id);
  return call == calls_.end() ? nullptr : call->second.request;
}

std::vector<PendingCalls::CallId> PendingCalls::list_writes(
    const std::set<filesystem::Inode>& inodes) const {
  std::vector<CallId> ids;
  for (const auto& [id, call] : calls_) {
    const auto* header = reinterpret_cast<const fuse_in_header*>(call.request->bytes.data());
    if (header->opcode == FUSE_WRITE && inodes.contains(header->nodeid)) ids.push_back(id);
  }
  return ids;
}

void PendingCalls::release_killed_callers(int device, TimePoint time) {
  absl::erase_if(calls_, [&](const auto& entry) {
    return entry.second.started_at < time && release_killed_caller(device, *entry.second.request);
  });
}

}  // namespace blobpool::fuse
