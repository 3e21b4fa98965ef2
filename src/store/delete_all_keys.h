#pragma once

#include "base/retry.h"
#include "store/object_store.h"

namespace blobpool {

/// Deletes at most kMaxDeleteKeyCount `keys`, and repeats those that fail until the deadline.
inline Task<Status> delete_all_keys(Runtime& runtime, ObjectStore& store,
                                    std::vector<std::string> keys, RequestOptions options) {
  co_return co_await retry_operation(
      runtime, {.deadline = options.deadline}, [&]() -> Task<Status> {
        CO_ASSIGN_OR_RETURN(DeleteReply reply, co_await store.delete_objects(keys, options));
        keys = std::move(reply.failed_keys);
        if (keys.empty()) co_return Status();
        co_return make_error(ErrorCode::storage_unavailable, "the store did not delete key={}",
                             keys.front());
      });
}

}  // namespace blobpool
