#pragma once

#include "upgrade/frozen_pool.h"

namespace blobpool::upgrade {

/// Gives `member` the final state of each dropped member that it follows, or from which it has yet
/// to accept tables, and removes its cursors for those. A repetition changes nothing.
Task<Status> finish_retired_logs(const FrozenPool& frozen, FrozenNamespace& member);

}  // namespace blobpool::upgrade
