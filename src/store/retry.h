#pragma once

#include "base/concurrency.h"
#include "store/object_store.h"

namespace blobpool {

/// Calls `attempt`, which returns a Task of a Result, until it succeeds or fails permanently.
/// Returns its last transient error at `deadline`. For requests that the scheduler sends once.
template <typename Attempt>
std::invoke_result_t<Attempt> retry_until_deadline(Runtime& runtime, TimePoint deadline,
                                                   Attempt attempt) {
  Backoff backoff = make_recovery_backoff(runtime);
  while (true) {
    auto result = co_await attempt();
    if (result || !result.error().is_transient()) co_return result;
    co_await backoff.wait(deadline);
    if (runtime.get_time() >= deadline) co_return result;
  }
}

/// Deletes at most kMaxDeleteKeyCount `keys`, and repeats those that fail until the deadline.
inline Task<Status> delete_all_keys(Runtime& runtime, ObjectStore& store,
                                    std::vector<std::string> keys, RequestOptions options) {
  co_return co_await retry_until_deadline(runtime, options.deadline, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(DeleteReply reply, co_await store.delete_objects(keys, options));
    keys = std::move(reply.failed_keys);
    if (keys.empty()) co_return Status();
    co_return make_error(ErrorCode::storage_unavailable, "the store did not delete key={}",
                         keys.front());
  });
}

}  // namespace blobpool
