#include "emulator/simulated_bucket.h"

#include <absl/crc/crc32c.h>

#include <limits>

#include "base/hashing.h"

namespace blobpool::emulator {
namespace {

bool matches_crc32c(const ByteChain& body, std::uint32_t expected) {
  absl::crc32c_t actual{0};
  for (const Bytes& segment : body.get_segments())
    actual = absl::ExtendCrc32c(actual, segment.get_view());
  return actual == absl::crc32c_t{expected};
}

std::unexpected<Error> make_status_error(RequestKind kind, int status) {
  const std::string cause = fmt::format("the store answered status={}", status);
  if (status == 503 || status == 429) return make_error(ErrorCode::throttled, "{}", cause);
  if (status == 401 || status == 403) return make_error(ErrorCode::access_denied, "{}", cause);
  if (status == kConflictStatus && kind == RequestKind::put)
    return make_error(ErrorCode::conflict, "{}", cause);
  if (status == 412) return make_error(ErrorCode::precondition_failed, "{}", cause);
  if (status == 404 && kind == RequestKind::get) {
    return make_error(ErrorCode::not_found, "{}", cause);
  }
  return make_no_reply_error(is_write(kind), cause);
}

BucketOptions make_bucket_options(SimulatedBucketOptions options) {
  options.bucket.has_arrival_stamps |= options.latency.is_strict;
  return options.bucket;
}

}  // namespace

std::unexpected<Error> make_no_reply_error(bool is_write, std::string_view cause) {
  return make_error(is_write ? ErrorCode::outcome_unknown : ErrorCode::storage_unavailable, "{}",
                    cause);
}

SimulatedBucket::SimulatedBucket(Runtime& runtime, const SimulatedBucketOptions& options)
    : runtime_(runtime),
      has_random_etags_(options.has_random_etags),
      bucket_([&runtime] { return runtime.get_wall_time(); }, make_bucket_options(options)),
      faults_(options.latency, runtime.get_random().generate_bits()) {}

std::optional<Bytes> SimulatedBucket::find_body(std::string_view key) const {
  const std::shared_ptr<const StoredObject> object = bucket_.find_object(key);
  return object ? std::optional(object->body.flatten()) : std::nullopt;
}

std::vector<std::string> SimulatedBucket::list_keys(std::string prefix) const {
  s3::ListPage page = bucket_.list_objects(
      {.prefix = std::move(prefix), .max_key_count = std::numeric_limits<std::size_t>::max()});
  std::vector<std::string> keys;
  for (s3::ListEntry& entry : page.objects) keys.push_back(std::move(entry.key));
  return keys;
}

void SimulatedBucket::put_body(const std::string& key, const ByteChain& body) {
  BLOBPOOL_ASSERT(bucket_.put_object(key, make_object(body, compute_hash(body))).has_value());
}

void SimulatedBucket::delete_key(const std::string& key) {
  BLOBPOOL_ASSERT(bucket_.delete_object(key).has_value());
}

template <typename Reply>
Task<Result<Reply>> SimulatedBucket::execute_request(
    const Caller& caller, const RequestInfo& request,
    std::function<Result<Reply>(const RequestPlan&)> apply) {
  const RequestPlan plan = faults_.plan_request(request, get_time());
  statistics_.record_request(request, plan.has_fault);
  statistics_.record_bytes(request, request.body_size, 0);
  if (plan.has_fault) ++faulted_request_count_;
  const bool is_uploaded = co_await transfer_bytes(caller, plan, request.body_size);
  if (is_uploaded) co_await sleep_for(plan.request_delay);
  if (plan.has_fault) --faulted_request_count_;
  if (!is_uploaded) {
    co_return make_no_reply_error(is_write(request.kind), "the upload was abandoned");
  }
  Result<Reply> reply = plan.is_applied ? apply(plan) : Reply{};
  co_await sleep_for(plan.reply_delay);

  if (plan.is_reply_lost) {
    co_return make_no_reply_error(is_write(request.kind), "the connection was closed");
  }
  if (plan.error_status) co_return make_status_error(request.kind, *plan.error_status);
  if (!reply) co_return reply;
  if constexpr (requires { reply->store_date; }) {
    reply->store_date.date = std::chrono::floor<std::chrono::seconds>(runtime_.get_wall_time());
  }
  if constexpr (requires { reply->body; }) {
    if (plan.is_body_truncated) co_return make_no_reply_error(false, "the body was truncated");
    statistics_.record_bytes(request, 0, reply->body.size());
    co_await transfer_bytes(caller, plan, reply->body.size());
  }
  co_return reply;
}

Task<bool> SimulatedBucket::transfer_bytes(const Caller& caller, const RequestPlan& plan,
                                           std::uint64_t byte_count) {
  const TimePoint end_time = get_time() + plan.get_transfer_time(byte_count);
  const auto is_client_gone = [&] { return caller.connection.expired(); };
  if (!co_await plan.share_bandwidth(*this, byte_count, is_client_gone)) co_return false;
  co_await sleep_for(end_time - get_time());
  co_return true;
}

Task<Result<GetReply>> SimulatedBucket::serve_get(Caller caller, GetRequest request) {
  const RequestInfo info{RequestKind::get, caller.access_key, {request.key}};
  co_return co_await execute_request<GetReply>(
      caller, info, [&](const RequestPlan& plan) { return apply_get(request, plan); });
}

Task<Result<PutReply>> SimulatedBucket::serve_put(Caller caller, PutRequest request) {
  const RequestInfo info{RequestKind::put,
                         caller.access_key,
                         {request.key},
                         request.is_conditional(),
                         request.body.size()};
  const TimePoint arrival_time = get_time();
  Result<PutReply> reply = co_await execute_request<PutReply>(
      caller, info,
      [&](const RequestPlan&) { return apply_put(caller.access_key, request, arrival_time); });
  if (has_error(reply, ErrorCode::conflict) && !request.reports_conflict) {
    reply.error().code = ErrorCode::outcome_unknown;
  }
  co_return reply;
}

Task<Result<ListReply>> SimulatedBucket::serve_list(Caller caller, ListRequest request) {
  // The marker keeps the token of an empty first page from being empty.
  constexpr std::string_view kTokenMarker = "after:";
  const RequestInfo info{RequestKind::list, caller.access_key, {request.prefix}};
  const s3::ListQuery query{
      .prefix = request.prefix,
      .delimiter = request.has_delimiter ? "/" : "",
      .start_after = request.continuation_token.starts_with(kTokenMarker)
                         ? request.continuation_token.substr(kTokenMarker.size())
                         : request.start_after,
      .max_key_count = std::min<std::size_t>(request.max_key_count, s3::kMaxListKeyCount)};
  co_return co_await execute_request<ListReply>(caller, info, [&](const RequestPlan& plan) {
    s3::ListPage page = plan.omit_keys(bucket_.list_objects(plan.shorten_query(query)));
    ListReply reply{.common_prefixes = std::move(page.common_prefixes)};
    for (s3::ListEntry& entry : page.objects) {
      reply.objects.push_back({std::move(entry.key), entry.info.size});
    }
    if (page.is_truncated)
      reply.continuation_token = std::string(kTokenMarker) + page.next_start_after;
    return reply;
  });
}

Task<Result<DeleteReply>> SimulatedBucket::serve_delete(Caller caller,
                                                        std::vector<std::string> keys) {
  BLOBPOOL_ASSERT(keys.size() <= kMaxDeleteKeyCount);
  const RequestInfo info{RequestKind::remove, caller.access_key, std::move(keys)};
  co_return co_await execute_request<DeleteReply>(caller, info, [&](const RequestPlan& plan) {
    DeleteReply reply;
    for (std::size_t index = 0; index < info.keys.size(); ++index) {
      const std::string& key = info.keys[index];
      if (plan.is_key_delete_failed(index, info.keys.size())) {
        reply.failed_keys.push_back(key);
      } else if (bucket_.delete_object(key).value() && write_observer_) {
        write_observer_({info.access_key, key, nullptr});
      }
    }
    return reply;
  });
}

Result<GetReply> SimulatedBucket::apply_get(const GetRequest& request,
                                            const RequestPlan& plan) const {
  const std::shared_ptr<const StoredObject> object = bucket_.find_object(request.key);
  if (!object) return make_error(ErrorCode::not_found, "no object has key={}", request.key);
  const s3::ObjectInfo& info = object->info;
  const ByteRange range = request.range.value_or(ByteRange{0, info.size});
  if (request.range && range.offset >= info.size) {
    return make_error(ErrorCode::invalid_range, "key={}, offset={}, object_size={}", request.key,
                      range.offset, info.size);
  }
  const ByteChain body =
      object->body.get_slice(range.offset, std::min(range.length, info.size - range.offset));
  return GetReply{plan.corrupt_body(body).flatten(), info.size, info.etag, info.last_modified};
}

Result<PutReply> SimulatedBucket::apply_put(std::string_view access_key, const PutRequest& request,
                                            TimePoint arrival_time) {
  const Hash body_hash = compute_hash(request.body);
  if (request.body_hash && *request.body_hash != body_hash) {
    return make_error(ErrorCode::invalid_argument, "body_hash does not match the body of key={}",
                      request.key);
  }
  if (request.body_crc32c && !matches_crc32c(request.body, *request.body_crc32c)) {
    return make_error(ErrorCode::invalid_argument, "body_crc32c does not match the body of key={}",
                      request.key);
  }
  const auto object =
      bucket_.put_object(request.key, make_object(request.body, body_hash),
                         {request.if_match, request.if_absent}, get_time() - arrival_time);
  if (!object) {
    return make_error(ErrorCode::precondition_failed, "key={}: {}", request.key,
                      object.error().message);
  }
  if (write_observer_) write_observer_({access_key, request.key, *object});
  return PutReply{(*object)->info.etag};
}

StoredObject SimulatedBucket::make_object(const ByteChain& body, const Hash& body_hash) {
  const std::uint64_t tag = has_random_etags_ ? runtime_.get_random().generate_bits()
                                              : compute_checksum(body_hash.get_view());
  return {{.size = body.size(), .etag = fmt::format("\"{:016x}\"", tag)}, body.flatten()};
}

}  // namespace blobpool::emulator
