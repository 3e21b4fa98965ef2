#pragma once

#include <map>

#include "filesystem/file_system.h"
#include "fuse/libfuse.h"
#include "fuse/mount.h"

namespace blobpool::fuse {

inline constexpr std::size_t kMaxTransferSize = kMiB;

/// The user data of a session. Everything runs on the runtime's thread.
struct RequestContext {
  Runtime& runtime;
  filesystem::FileSystem& file_system;
  const MountOptions& options;
  /// Holds the request that is being dispatched. A handler may take it.
  MutableBuffer receive_buffer;
  std::map<std::string_view, CallStatistics> calls;
  /// The listing of each open directory, by its handle.
  absl::flat_hash_map<std::uint64_t, std::vector<filesystem::DirectoryEntry>> listings;
  std::uint64_t directory_handle_count = 0;
};

/// Each handler starts the corresponding call of FileSystem, and replies when that returns.
fuse_lowlevel_ops make_request_handlers();

}  // namespace blobpool::fuse
