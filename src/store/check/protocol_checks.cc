// The checks of what the protocol assumes of a store's requests.

#include <fmt/ranges.h>

#include "base/retry.h"
#include "store/check/checks.h"
#include "store/store_probe.h"

namespace blobpool::store_check {
namespace {

constexpr std::size_t kConsistencyKeyCount = 16;

/// Creates, replaces and deletes `key`, and reads it after each step.
Task<Status> check_object_lifecycle(const Context& context, std::string key) {
  for (const char* content : {"version 1", "version 2"}) {
    const Bytes body{std::string(content)};
    CO_ASSIGN_OR_RETURN(const PutReply written, co_await context.put_object({key, body}));
    const ByteRange last_byte{body.size() - 1, 1};
    const Result<GetReply> read = co_await context.get_object({key, last_byte});
    if (!has_error(read, ErrorCode::not_found)) CO_RETURN_IF_ERROR(read);
    if (!read || read->etag != written.etag || read->body != body.get_slice(last_byte.offset, 1)) {
      co_return make_error(ErrorCode::unsupported,
                           "GET key={} did not return the bytes and ETag of the last PUT", key);
    }
  }
  CO_RETURN_IF_ERROR(
      co_await delete_all_keys(context.runtime, context.store, {key}, context.get_options()));
  const Result<GetReply> read = co_await context.get_object({key});
  if (has_error(read, ErrorCode::not_found)) co_return Status();
  CO_RETURN_IF_ERROR(read);
  co_return make_error(ErrorCode::unsupported, "GET key={} returned a deleted object", key);
}

}  // namespace

Task<Result<StoreCheck>> check_settings(const Context& context) {
  const auto read_settings = [&] { return context.store.check_bucket_settings(context.deadline); };
  CO_ASSIGN_OR_RETURN(
      const auto warnings,
      co_await retry_operation(context.runtime, {.deadline = context.deadline}, read_settings));
  if (warnings.empty()) {
    co_return StoreCheck{.message = "no expiration rule, versioning or Object Lock retention"};
  }
  co_return StoreCheck{.outcome = CheckOutcome::warning,
                       .message = fmt::to_string(fmt::join(warnings, "; "))};
}

// Nothing is written before the requests of the cleanup have succeeded.
Task<Result<StoreCheck>> check_permissions(const Context& context) {
  const std::string key = context.directory + "permissions";
  CO_RETURN_IF_ERROR(co_await context.list_keys({.prefix = context.directory}));
  CO_RETURN_IF_ERROR(
      co_await delete_all_keys(context.runtime, context.store, {key}, context.get_options()));
  CO_RETURN_IF_ERROR(co_await context.put_object({key}));
  CO_RETURN_IF_ERROR(co_await context.get_object({key}));
  co_return StoreCheck{.message = "PUT, GET, LIST and DELETE are allowed"};
}

Task<Result<StoreCheck>> check_conditions(const Context& context) {
  const std::string key = context.directory + "conditions";
  CO_RETURN_IF_ERROR(co_await context.put_object({key, Bytes(key)}));
  CO_ASSIGN_OR_RETURN(const GetReply existing, co_await context.get_object({key}));
  CO_RETURN_IF_ERROR(co_await probe_conditions(context.runtime, context.store, key, existing,
                                               context.get_options(), /*max_concurrency=*/1));
  CO_RETURN_IF_ERROR(co_await probe_concurrent_writes(context.runtime, context.store,
                                                      context.get_options(), context.directory));
  co_return StoreCheck{.message =
                           "If-Match and If-None-Match are enforced, also between concurrent PUTs"};
}

Task<Result<StoreCheck>> check_consistency(const Context& context) {
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      context.runtime, kConsistencyKeyCount, kConsistencyKeyCount, [&](std::size_t index) {
        return check_object_lifecycle(context,
                                      fmt::format("{}consistency-{}", context.directory, index));
      }));
  co_return StoreCheck{.message = "each GET reflected the preceding PUT or DELETE"};
}

Task<Result<StoreCheck>> check_listing(const Context& context) {
  const std::string prefix = context.directory + "listing/";
  std::vector<std::string> keys;
  for (const char* name : {"0/1/a", "0/1/b", "0/2/a", "1/1/a", "a/1/a"}) {
    CO_RETURN_IF_ERROR(co_await context.put_object({keys.emplace_back(prefix + name)}));
  }
  CO_ASSIGN_OR_RETURN(const auto listed,
                      co_await context.list_keys(
                          {.prefix = prefix, .start_after = keys.front(), .max_key_count = 2}));
  keys.erase(keys.begin());
  if (listed != keys) {
    co_return make_error(ErrorCode::unsupported, "LIST returned keys={}, expected={}", listed,
                         keys);
  }
  co_return StoreCheck{.message = "pages are complete and in key order"};
}

Task<Result<StoreCheck>> check_checksums(const Context& context) {
  // The CRC-32C of this body is the algorithm's check value.
  constexpr std::uint32_t kChecksum = 0xE3069283;
  PutRequest request{.key = context.directory + "checksum",
                     .body = Bytes(std::string("123456789")),
                     .body_crc32c = kChecksum};
  CO_RETURN_IF_ERROR(co_await context.put_object(request));
  request.key += "-mismatch";
  request.body_crc32c = kChecksum + 1;
  const Result<PutReply> reply = co_await context.store.put_object(request, context.get_options());
  if (reply) {
    co_return StoreCheck{.outcome = CheckOutcome::warning,
                         .message =
                             "the store ignores x-amz-checksum-crc32c, so only TLS protects a blob "
                             "during its upload; reads verify every byte"};
  }
  if (has_error(reply, ErrorCode::throttled) || has_error(reply, ErrorCode::outcome_unknown)) {
    co_return std::unexpected(reply.error());
  }
  co_return StoreCheck{.message = "an upload with a wrong CRC-32C is refused"};
}

}  // namespace blobpool::store_check
