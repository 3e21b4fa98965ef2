#pragma once

#include "format/head.h"
#include "pool/pool.h"

// What the pool's state keeps of a member that is dropped.

namespace blobpool::gc {

/// Copies the handovers of `head` to the pool's state. Call it before retiring that version.
/// An unreadable log is no error: a new writer publishes each handover before it accepts it.
Task<Status> preserve_handovers(Pool& pool, Head head, RequestOptions options);

/// Sets Registration::is_dropped. Call it after retiring the head.
Task<Status> mark_registration_dropped(Pool& pool, NamespaceId id, RequestOptions options);

}  // namespace blobpool::gc
