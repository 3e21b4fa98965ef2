#pragma once

#include "blobpool/member.h"
#include "filesystem/journal/journal.h"

// The records of the objects that several nodes, refs and transactions can share.

namespace blobpool::filesystem {

/// Gives a resumed `journal` the handles that its records name. Fails with `conflict` if the member
/// has had another holder, or has gained or lost a table, since `checkpoint`.
Task<Status> restore_handles(Journal& journal, Member& member, PartFeed& feed,
                             std::string checkpoint);

}  // namespace blobpool::filesystem
