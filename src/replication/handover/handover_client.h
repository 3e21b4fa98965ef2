#pragma once

#include <optional>

#include "pool/catalog_changes.h"
#include "refs/head/head_store.h"
#include "replication/peer/peer_channel.h"

// The first two steps of a move, as the new writer requests them.

namespace blobpool {

/// Records the move in the catalog, unless it has nothing to move. Read the pool's state and the
/// catalog first. After a transient error the move may be recorded.
///
/// | The old writer    | The move is recorded                           |
/// |-------------------|------------------------------------------------|
/// | has a live lease  | by its holder, after it has drained the tables |
/// | has no live lease | by this member, after it has fenced it        |
/// | has been dropped  | by this member                                 |
///
/// With `stopped_head`, whose holder no longer serves, it fails unless it can fence that version.
Task<Status> request_move(Pool& pool, PeerChannel& channel, MoveRequest request,
                          std::optional<EffectiveHead> stopped_head);

/// Plans and records a move in one update of the catalog. Fails transiently if the new writer has
/// been dropped, or has handed tables over since `request_revision`, as after a delayed request.
Task<Status> commit_move(Pool& pool, MoveRequest request, std::uint64_t request_revision);

/// The end of an old writer's writes to the tables of a move.
struct Release {
  std::string old_writer;
  NamespaceId namespace_id{};
  Sequence sequence = 0;
};

/// Returns once the log of `old_writer` has the entries of `tables` at `epoch` or later, which its
/// holder commits, or else a fence. Returns nullopt if that member has been dropped.
Task<Result<std::optional<Release>>> obtain_release(Pool& pool, PeerChannel& channel,
                                                    std::string old_writer,
                                                    std::vector<std::string> tables,
                                                    std::uint64_t epoch);

}  // namespace blobpool
