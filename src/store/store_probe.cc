#include "store/store_probe.h"

#include "base/concurrency.h"

namespace blobpool {
namespace {

// Members that start together probe the same key, and S3 may answer overlapping writes with 409.
constexpr int kMaxAttemptCount = 4;
constexpr Duration kRetryDelay = 100ms;
constexpr std::size_t kConcurrentWriteCount = 8;

std::string_view get_condition_name(const PutRequest& request) {
  return request.if_absent ? "If-None-Match" : "If-Match";
}

Task<Status> expect_refusal(Runtime& runtime, ObjectStore& store, PutRequest request,
                            RequestOptions options) {
  Backoff backoff(runtime, kRetryDelay, kRetryDelay);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<PutReply> reply = co_await store.put_object(request, options);
    if (has_error(reply, ErrorCode::precondition_failed)) co_return Status();
    if (reply || has_error(reply, ErrorCode::unsupported)) {
      co_return make_error(
          ErrorCode::unsupported, "the store {} {} on PUT key={}, so it cannot hold a pool",
          reply ? "ignores" : "does not implement", get_condition_name(request), request.key);
    }
    if (!has_error(reply, ErrorCode::outcome_unknown) || attempt_count == kMaxAttemptCount ||
        runtime.get_time() >= options.deadline) {
      co_return std::unexpected(reply.error());
    }
    co_await backoff.wait(options.deadline);
  }
}

/// Sends `request`, whose condition holds, with several bodies at once. Returns the new ETag.
Task<Result<std::string>> expect_one_success(Runtime& runtime, ObjectStore& store,
                                             PutRequest request, RequestOptions options) {
  std::vector<std::string> etags;
  const Status status = co_await run_in_parallel(
      runtime, kConcurrentWriteCount, kConcurrentWriteCount,
      [&](std::size_t index) -> Task<Status> {
        PutRequest attempt = request;
        attempt.body = Bytes(fmt::format("{} {}", get_condition_name(request), index));
        const Result<PutReply> reply = co_await store.put_object(std::move(attempt), options);
        if (reply) etags.push_back(reply->etag);
        if (reply || has_error(reply, ErrorCode::precondition_failed)) co_return Status();
        co_return std::unexpected(reply.error());
      });
  if (etags.size() == 1) co_return etags.front();
  if (etags.empty()) CO_RETURN_IF_ERROR(status);
  co_return make_error(
      ErrorCode::unsupported,
      "the store applied {} of {} concurrent PUTs with {} instead of 1, so it cannot hold a pool",
      etags.size(), kConcurrentWriteCount, get_condition_name(request));
}

Task<Status> probe_new_key(Runtime& runtime, ObjectStore& store, RequestOptions options) {
  const std::string key = fmt::format("pool/probe-{:016x}", runtime.get_random().generate_bits());
  Result<std::string> etag =
      co_await expect_one_success(runtime, store, {.key = key, .if_absent = true}, options);
  if (etag) {
    etag = co_await expect_one_success(runtime, store, {.key = key, .if_match = *etag}, options);
  }
  const Result<DeleteReply> deleted = co_await store.delete_objects({key}, options);
  CO_RETURN_IF_ERROR(etag);
  CO_RETURN_IF_ERROR(deleted);
  co_return Status();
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

Task<Status> probe_concurrent_writes(Runtime& runtime, ObjectStore& store, RequestOptions options) {
  Backoff backoff = make_recovery_backoff(runtime);
  while (true) {
    const Status status = co_await probe_new_key(runtime, store, options);
    if (status || !status.error().is_transient()) co_return status;
    co_await backoff.wait(options.deadline);
    if (runtime.get_time() >= options.deadline) co_return status;
  }
}

}  // namespace blobpool
