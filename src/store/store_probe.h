#pragma once

#include "base/runtime.h"
#include "store/object_store.h"

namespace blobpool {

/// Checks that the store enforces If-None-Match and If-Match on PUT, with requests that a sound
/// store refuses. `existing` is the reply to a GET of `key`: the probe sends the same bytes, in
/// case the store ignores a condition. Fails with `unsupported`, naming the ignored condition, or
/// with a transient error, as status 405 and 501 are without `options.reports_unsupported`. The two
/// conditions are probed together unless `max_concurrency` is 1.
Task<Status> probe_conditions(Runtime& runtime, ObjectStore& store, std::string key,
                              GetReply existing, RequestOptions options,
                              std::size_t max_concurrency = 2);

/// Checks that exactly one of several concurrent PUTs succeeds, with If-None-Match and then with
/// If-Match, on a new key in `directory` that it deletes afterwards. Fails with `unsupported`,
/// naming the condition, or with the error of a request. It can expose an unsound store, not prove
/// a sound one.
Task<Status> probe_concurrent_writes(Runtime& runtime, ObjectStore& store, RequestOptions options,
                                     std::string directory = "pool/");

}  // namespace blobpool
