#pragma once

#include <filesystem>

#include "blobpool/member.h"
#include "filesystem/journal/journal.h"

namespace blobpool::filesystem {

/// The section with the latest FeedCheckpoint::state.
inline constexpr std::string_view kCheckpointSection = "feed_checkpoint";

/// Prepares the result of Journal::open() for a file system on `feed`. Fails if that cannot
/// continue from it. The previous mount must then end before anything is committed.
Task<Status> admit_journal(Runtime& runtime, Member& member, PartFeed& feed, Journal& journal,
                           std::filesystem::path spool_directory);

}  // namespace blobpool::filesystem
