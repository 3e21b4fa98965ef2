#pragma once

#include "format/head.h"
#include "pool/pool.h"

// What the pool's state keeps of a member that is dropped.

namespace blobpool::gc {

/// Copies the handovers of `head` to the pool's state. Call it before retiring that version.
/// Those in an unreadable log survive only in the members that have learned them.
Task<Status> preserve_handovers(Pool& pool, Head head, RequestOptions options);

/// Sets Registration::is_dropped. Call it after retiring the head.
Task<Status> mark_registration_dropped(Pool& pool, NamespaceId id, RequestOptions options);

}  // namespace blobpool::gc
