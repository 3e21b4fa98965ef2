#pragma once

#include "base/runtime.h"
#include "store/object_store.h"

namespace blobpool {

/// Checks that the store enforces If-None-Match and If-Match on PUT, with requests that a sound
/// store refuses. `existing` is the reply to a GET of `key`, an immutable object: the probe sends
/// the same bytes, so it is harmless on any store. Fails with `unsupported`, naming the ignored
/// condition, or with a transient error. Takes one round trip.
Task<Status> probe_conditions(Runtime& runtime, ObjectStore& store, std::string key,
                              GetReply existing, RequestOptions options);

}  // namespace blobpool
