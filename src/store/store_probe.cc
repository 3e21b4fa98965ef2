#include "store/store_probe.h"

#include "base/concurrency.h"

namespace blobpool {
namespace {

// Members that start together probe the same key, and S3 may answer overlapping writes with 409.
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryDelay = 100ms;

Task<Status> expect_refusal(Runtime& runtime, ObjectStore& store, PutRequest request,
                            RequestOptions options) {
  const std::string_view condition = request.if_absent ? "If-None-Match" : "If-Match";
  Backoff backoff(runtime, kRetryDelay, kRetryDelay);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<PutReply> reply = co_await store.put_object(request, options);
    if (has_error(reply, ErrorCode::precondition_failed)) co_return Status();
    if (reply || has_error(reply, ErrorCode::unsupported)) {
      co_return make_error(ErrorCode::unsupported,
                           "the store {} {} on PUT key={}, so it cannot hold a pool",
                           reply ? "ignores" : "does not implement", condition, request.key);
    }
    if (!has_error(reply, ErrorCode::outcome_unknown) || attempt_count == kMaxAttemptCount ||
        runtime.get_time() >= options.deadline) {
      co_return std::unexpected(reply.error());
    }
    co_await backoff.wait(options.deadline);
  }
}

}  // namespace

Task<Status> probe_conditions(Runtime& runtime, ObjectStore& store, std::string key,
                              GetReply existing, RequestOptions options) {
  const std::string other_etag = fmt::format("\"{:032x}\"", existing.etag.ends_with("0\"") ? 1 : 0);
  const std::array requests{PutRequest{.key = key, .body = existing.body, .if_absent = true},
                            PutRequest{.key = key, .body = existing.body, .if_match = other_etag}};
  co_return co_await run_in_parallel(
      runtime, requests.size(), requests.size(), [&](std::size_t index) {
        return expect_refusal(runtime, store, requests.at(index), options);
      });
}

}  // namespace blobpool
