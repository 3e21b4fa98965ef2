#pragma once

#include "upgrade/frozen_pool.h"

// Format version 2 keeps, but does not show, two kinds of a dropped member's refs. A ref *yields*
// if a remaining or later member has given its name other content. It is *superseded* if it belongs
// to an engine's table whose name such a member has reused.

namespace blobpool::upgrade {

/// Moves both kinds from the tables and snapshots of `member` to the snapshot upgrade-SEQUENCE, and
/// further versions of one table to upgrade-SEQUENCE-2 and so on. A repetition changes nothing.
Task<Status> save_hidden_refs(const FrozenPool& frozen, FrozenNamespace& member);

}  // namespace blobpool::upgrade
