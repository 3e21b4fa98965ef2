#pragma once

#include <map>

#include "filesystem/tree/node.h"

namespace blobpool::filesystem {

/// After ESTALE the kernel repeats an open only once, with a lookup of each name. If the file is
/// replaced again after that lookup, it was still current during the system call, and is opened.
class OpenRetries {
 public:
  /// `node` is null if the lookup has failed, which ends the system call.
  void record_lookup(ThreadId thread, NodePointer node) {
    const auto retry = retries_.find(thread);
    if (retry == retries_.end()) return;
    retry->second.node = std::move(node);
    if (!retry->second.node) retries_.erase(retry);
  }
  /// Returns the node `inode` if `thread` has just found it in a repeated open.
  NodePointer finish_retry(ThreadId thread, Inode inode) {
    const auto retry = retries_.extract(thread);
    const NodePointer node = retry ? retry.mapped().node : nullptr;
    return node && node->inode == inode ? node : nullptr;
  }
  void begin_retry(ThreadId thread, TimePoint now) { retries_[thread] = {now}; }
  /// Forgets the threads that have been killed during their retry.
  void remove_retries_before(TimePoint time) {
    std::erase_if(retries_, [&](const auto& entry) { return entry.second.start_time < time; });
  }

 private:
  struct Retry {
    TimePoint start_time;
    NodePointer node;
  };

  std::map<ThreadId, Retry> retries_;
};

}  // namespace blobpool::filesystem
