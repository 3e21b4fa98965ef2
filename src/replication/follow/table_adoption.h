#pragma once

#include "refs/commit/commit_queue.h"

namespace blobpool {

/// Attaches, in one transaction, those of a source's `tables` that this member has never had. It
/// names the source's runs, and reads none of them. Returns the other tables.
///
/// Does nothing if they have few refs, or if the source's head is of an earlier generation than
/// this member's. `source` is the state at `head`, and `cursor` is partial. It also does nothing if
/// `is_stopped` is set before its batch is built.
Task<Result<std::vector<std::string>>> adopt_tables(CommitQueue& commit_queue,
                                                    const NamespaceState& own, const Head& head,
                                                    const NamespaceState& source,
                                                    std::vector<std::string> tables,
                                                    FollowCursor cursor,
                                                    std::shared_ptr<const bool> is_stopped);

}  // namespace blobpool
