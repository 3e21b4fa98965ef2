#pragma once

#include <map>
#include <span>

#include "base/runtime.h"
#include "fuse/pending_calls.h"

// The kernel sends the dirty pages of a shared mapping only if a process requests that. The member
// must not be that process: killed while it waits for its own reply, it could never exit.

namespace blobpool::fuse {

/// The program's first argument, with which it must call run_page_writeback() with the others.
inline constexpr std::string_view kPageWritebackCommand = "write-back-pages";

/// Returns the exit status.
int run_page_writeback(std::span<char*> paths);

/// Returns the current paths of files, by inode.
using PathLister = std::function<std::map<filesystem::Inode, std::string>()>;

/// Returns once the mount has the dirty pages of the files that stay listed. Fails with
/// EAGAIN if the child process fails, or causes no write for kOutageTimeout.
Task<filesystem::FileStatus> write_back_pages(Runtime& runtime, const PendingCalls& pending_calls,
                                              PathLister list_paths);

}  // namespace blobpool::fuse
