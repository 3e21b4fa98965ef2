#pragma once

#include "fuse/request_handlers.h"

namespace blobpool::fuse {

inline RequestContext& get_context(fuse_req_t request) {
  return *static_cast<RequestContext*>(fuse_req_userdata(request));
}
inline filesystem::FileSystem& get_file_system(fuse_req_t request) {
  return get_context(request).file_system;
}

/// Returns `data`, which is in the request that is being dispatched, as bytes that outlive it.
Bytes take_request_bytes(fuse_req_t request, std::string_view data);

/// For a node that is no entry of the root. Thread-safe.
fuse_entry_param make_entry(const filesystem::NodeStatus& status);
fuse_entry_param make_entry(const RequestContext& context, const filesystem::NodeStatus& status);

void reply_success(fuse_req_t request);
void reply_entry(fuse_req_t request, const filesystem::NodeStatus& status);
void reply_attributes(fuse_req_t request, const filesystem::NodeStatus& status);
void reply_bytes(fuse_req_t request, const ByteChain& bytes);

/// Runs `task`, which replies if it succeeds, and counts it as `call_name`.
void start_call(fuse_req_t request, std::string_view call_name, Task<filesystem::FileStatus> task);

/// The same for a task whose value goes to `reply(request, value)`.
template <typename T, typename Reply>
void start_call(fuse_req_t request, std::string_view call_name,
                Task<filesystem::FileResult<T>> task, Reply reply) {
  const auto run = [](fuse_req_t pending, Task<filesystem::FileResult<T>> call,
                      Reply send_reply) -> Task<filesystem::FileStatus> {
    co_return (co_await std::move(call)).transform([&](const auto&... value) {
      send_reply(pending, value...);
    });
  };
  start_call(request, call_name, run(request, std::move(task), std::move(reply)));
}

}  // namespace blobpool::fuse
