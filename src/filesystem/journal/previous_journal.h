#pragma once

#include <filesystem>

#include "blobpool/member.h"
#include "filesystem/journal/journal.h"

namespace blobpool::filesystem {

/// The section with the latest FeedCheckpoint::state.
inline constexpr std::string_view kCheckpointSection = "feed_checkpoint";

/// Reads the journal `file` of a previous process. Fails if a file system on `feed` cannot continue
/// from it. The previous mount must then end before anything is committed.
Task<Result<std::unique_ptr<Journal>>> read_previous_journal(Runtime& runtime, Member& member,
                                                             PartFeed& feed, int file,
                                                             std::filesystem::path spool_directory);

}  // namespace blobpool::filesystem
