#pragma once

#include "upgrade/frozen_pool.h"

namespace blobpool::upgrade {

/// Format version 2 inherited the idempotency keys of a dropped member, even without their parts,
/// and a record does not tell which those are. If `member` can have such a key, makes the retry
/// with any of its inherited keys fail: neither a success nor a repetition is safe.
Task<Status> mark_inherited_keys(const FrozenPool& frozen, FrozenNamespace& member);

}  // namespace blobpool::upgrade
