#pragma once

#include <filesystem>
#include <memory>

#include "blobpool/result.h"
#include "replication/peer/register_table.h"

// The shared-memory segment that keeps a state directory's witness registers across restarts of the
// process, but not of the machine. Only its user can open it, and only one process at a time.

namespace blobpool {

/// The service manager's $RUNTIME_DIRECTORY, or else /dev/shm.
std::filesystem::path get_segment_directory();

/// Opens or creates the segment of `state_directory` in `directory`, which must be on a tmpfs. The
/// result's destruction removes the segment, unless it has an unreleased lease.
Result<std::shared_ptr<RegisterMemory>> open_register_segment(
    const std::filesystem::path& directory, const std::filesystem::path& state_directory);

/// Removes this user's unused segments whose state directory no longer exists. Blocks for as long
/// as the disk of such a directory does.
void remove_orphaned_segments(const std::filesystem::path& directory);

}  // namespace blobpool
