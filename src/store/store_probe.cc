#include "store/store_probe.h"

#include "base/retry.h"
#include "store/delete_all_keys.h"

namespace blobpool {
namespace {

// SeaweedFS queues the writers of one key on a lock, for 2 s each, so there are many small races.
constexpr std::size_t kRacingWriteCount = 2;
constexpr std::size_t kRacedKeyCount = 8;

std::string_view get_condition_name(const PutRequest& request) {
  return request.if_absent ? "If-None-Match" : "If-Match";
}

// Members that start together probe the same key. A store gives them 409 only because it evaluates
// the condition, so they need not wait for each other.
Task<Status> expect_refusal(ObjectStore& store, PutRequest request, RequestOptions options) {
  request.reports_conflict = true;
  const Result<PutReply> reply = co_await store.put_object(request, options);
  if (has_error(reply, ErrorCode::precondition_failed) || has_error(reply, ErrorCode::conflict)) {
    co_return Status();
  }
  if (!reply && !has_error(reply, ErrorCode::unsupported)) co_return std::unexpected(reply.error());
  co_return make_error(
      ErrorCode::unsupported, "the store {} {} on PUT key={}, so it cannot hold a pool",
      reply ? "ignores" : "does not implement", get_condition_name(request), request.key);
}

/// Sends `request`, whose condition holds, with `kRacingWriteCount` bodies at once. Returns the new
/// ETag.
Task<Result<std::string>> expect_one_success(Runtime& runtime, ObjectStore& store,
                                             PutRequest request, RequestOptions options) {
  request.reports_conflict = true;
  std::vector<std::string> etags;
  Status unknown_outcome;
  const auto send_write = [&](std::size_t index) -> Task<Status> {
    PutRequest attempt = request;
    attempt.body = Bytes(fmt::format("{} {}", get_condition_name(request), index));
    const Result<PutReply> reply = co_await store.put_object(std::move(attempt), options);
    if (reply) etags.push_back(reply->etag);
    if (reply || has_error(reply, ErrorCode::precondition_failed)) co_return Status();
    Error error = reply.error();
    if (error.code == ErrorCode::outcome_unknown) unknown_outcome = std::unexpected(error);
    if (error.code == ErrorCode::conflict) error.code = ErrorCode::throttled;
    co_return std::unexpected(error);
  };
  // A race without effect is repeated on the same key, which a store may limit to 1 write/s.
  const Status status =
      co_await retry_operation(runtime, {.deadline = options.deadline}, [&]() -> Task<Status> {
        const Status race =
            co_await run_in_parallel(runtime, kRacingWriteCount, kRacingWriteCount, send_write);
        co_return etags.empty() && unknown_outcome ? race : Status();
      });
  if (etags.size() == 1) co_return etags.front();
  if (etags.empty()) CO_RETURN_IF_ERROR(status ? unknown_outcome : status);
  co_return make_error(
      ErrorCode::unsupported,
      "the store applied {} of {} concurrent PUTs with {} instead of 1, so it cannot hold a pool",
      etags.size(), kRacingWriteCount, get_condition_name(request));
}

Task<Status> probe_new_key(Runtime& runtime, ObjectStore& store, std::string directory,
                           RequestOptions options) {
  const std::string key =
      fmt::format("{}probe-{:016x}", directory, runtime.get_random().generate_bits());
  Result<std::string> etag =
      co_await expect_one_success(runtime, store, {.key = key, .if_absent = true}, options);
  if (etag) {
    etag = co_await expect_one_success(runtime, store, {.key = key, .if_match = *etag}, options);
  }
  const Status deleted = co_await delete_all_keys(runtime, store, {key}, options);
  CO_RETURN_IF_ERROR(etag);
  co_return deleted;
}

}  // namespace

Task<Status> probe_conditions(Runtime& runtime, ObjectStore& store, std::string key,
                              GetReply existing, RequestOptions options,
                              std::size_t max_concurrency) {
  const std::string other_etag = fmt::format("\"{:032x}\"", existing.etag.ends_with("0\"") ? 1 : 0);
  const std::array requests{PutRequest{.key = key, .body = existing.body, .if_absent = true},
                            PutRequest{.key = key, .body = existing.body, .if_match = other_etag}};
  co_return co_await run_in_parallel(
      runtime, requests.size(), max_concurrency, [&](std::size_t index) {
        return retry_operation(runtime, {.deadline = options.deadline}, [&, index] {
          return expect_refusal(store, requests.at(index), options);
        });
      });
}

Task<Status> probe_concurrent_writes(Runtime& runtime, ObjectStore& store, RequestOptions options,
                                     std::string directory) {
  options.reports_unsupported = true;
  const auto probe_key = [&] { return probe_new_key(runtime, store, directory, options); };
  co_return co_await run_in_parallel(runtime, kRacedKeyCount, kRacedKeyCount, [&](std::size_t) {
    return retry_operation(runtime, {.deadline = options.deadline}, probe_key);
  });
}

}  // namespace blobpool
