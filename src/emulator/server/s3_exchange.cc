#include "emulator/server/s3_exchange.h"

#include "base/hashing.h"
#include "emulator/server/paced_body.h"
#include "emulator/server/storage_backend.h"
#include "http/body_source.h"

namespace blobpool::emulator {
namespace {

using s3::Action;
using s3::Reply;

RequestKind get_request_kind(Action action) {
  switch (action) {
    case Action::head_bucket:
    case Action::head_object:
      return RequestKind::head;
    case Action::list_buckets:
    case Action::list_objects:
    case Action::list_versions:
    case Action::list_uploads:
      return RequestKind::list;
    case Action::delete_bucket:
    case Action::delete_configuration:
    case Action::delete_object:
    case Action::delete_objects:
    case Action::abort_upload:
      return RequestKind::remove;
    default:
      return s3::is_write(action) ? RequestKind::put : RequestKind::get;
  }
}

RequestInfo describe_request(const s3::Request& request, std::uint64_t body_size) {
  RequestInfo info{get_request_kind(request.action),
                   request.access_key,
                   {},
                   request.condition.is_present(),
                   body_size};
  for (const s3::KeyDelete& entry : request.deletes) info.keys.push_back(entry.key);
  if (info.keys.empty()) {
    info.keys.push_back(info.kind == RequestKind::list ? request.get_parameter("prefix")
                                                       : request.name.key);
  }
  return info;
}

s3::ServiceError make_injected_error(int status) {
  static const std::map<int, std::string> kCodes = {
      {400, "RequestTimeout"},     {403, "AccessDenied"},
      {404, "NoSuchKey"},          {409, "ConditionalRequestConflict"},
      {412, "PreconditionFailed"}, {429, "SlowDown"},
      {501, "NotImplemented"},     {503, "SlowDown"}};
  const auto code = kCodes.find(status);
  return {status, code == kCodes.end() ? "InternalError" : code->second, "injected fault"};
}

class Exchange {
 public:
  Exchange(EmulatorState& state, const http::ServerRequest& http_request, s3::Request request,
           RemoteBodies& remote_bodies)
      : state_(state),
        http_request_(http_request),
        request_(std::move(request)),
        remote_bodies_(remote_bodies) {}

  Task<http::ServerResponse> produce_response() {
    state_.statistics.record_request(info_, plan_.has_fault);
    Reply<http::ServerResponse> reply = co_await apply_request();
    co_await state_.storage.make_durable();
    co_await state_.timer.sleep_for(plan_.reply_delay);

    if (plan_.error_status) reply = std::unexpected(make_injected_error(*plan_.error_status));
    remote_bodies_.download.bytes_per_second = plan_.connection_bytes_per_second;
    if (!reply) remote_bodies_.download = {};
    if (reply && request_.action == Action::get_object) damage_body(reply->body);
    http::ServerResponse response =
        reply ? *std::move(reply) : s3::make_error_response(reply.error());
    response.is_dropped = plan_.is_reply_lost;
    const bool has_body = !response.is_dropped && http_request_.method != "HEAD";
    const bool has_download = !remote_bodies_.download.extents.empty();
    const std::uint64_t body_size =
        has_download ? response.body.length.value_or(0) : response.body.bytes.size();
    state_.statistics.record_bytes(info_, request_.payload->get_size(), has_body ? body_size : 0);
    if (state_.options.is_logging_requests) log_request(response, body_size);
    if (has_body && !has_download) pace_body(response.body);
    co_return response;
  }

 private:
  Task<Reply<http::ServerResponse>> apply_request() {
    StorageBackend::UploadOptions upload_options;
    if (s3::has_content_payload(request_.action)) {
      upload_options = {get_kept_size(),
                        [this](std::uint64_t size) { return admit_request(size); }};
    } else {
      CO_RETURN_IF_ERROR(co_await admit_request(request_.document.size()));
    }
    if (remote_bodies_.adopt_upload)
      upload_options.receive_remote_upload = [this] { return receive_remote_upload(); };
    remote_bodies_.is_download_allowed = request_.action == Action::get_object &&
                                         plan_.links.empty() && !plan_.is_body_corrupted &&
                                         !plan_.is_body_truncated;
    StorageBackend backend(state_.storage, plan_, std::move(upload_options), remote_bodies_);
    co_return co_await state_.service.execute_request(request_, backend);
  }

  Task<Result<StoredObject>> receive_remote_upload() const {
    CO_ASSIGN_OR_RETURN(const auto summary, co_await read_summary(*http_request_.body));
    request_.payload->set_summary(summary);
    // Reports the failure of the summary, if any.
    CO_RETURN_IF_ERROR(co_await request_.payload->read_next());
    co_return StoredObject{.info = {.size = summary.size},
                           .pieces = {remote_bodies_.adopt_upload(summary.size)}};
  }

  // The body is received at full speed and its transfer time is waited for afterwards, because a
  // close by the client is visible only behind all the bytes that it has sent.
  Task<Reply<>> admit_request(std::uint64_t upload_size) {
    Timer& timer = state_.timer;
    if (!co_await plan_.share_bandwidth(timer, upload_size, http_request_.is_client_gone)) {
      co_return s3::make_service_error(400, "IncompleteBody", "the client closed the connection");
    }
    co_await timer.sleep_for(arrival_time_ + plan_.get_transfer_time(upload_size) -
                             timer.get_time());
    co_await timer.sleep_for(plan_.request_delay);
    if (!plan_.is_applied) co_return std::unexpected(make_injected_error(500));
    co_return Reply<>();
  }

  [[nodiscard]] std::optional<std::uint64_t> get_kept_size() const {
    const SamplingOptions& sampling = state_.options.sampling;
    const std::string& key = request_.name.key;
    if (!plan_.is_applied) return 0;
    if (sampling.key_prefix.empty() || !key.starts_with(sampling.key_prefix) ||
        request_.action != Action::put_object) {
      return std::nullopt;
    }
    const bool is_in_sample =
        static_cast<double>(compute_checksum(key)) * 0x1p-64 < sampling.fraction;
    return is_in_sample ? std::nullopt : std::optional(sampling.tail_size);
  }

  void log_request(const http::ServerResponse& response, std::uint64_t body_size) const {
    fmt::println(
        "arrival={:.4f} seconds={:.4f} access_key={:?} {} key={:?} received={} sent={} status={}",
        to_seconds(arrival_time_.time_since_epoch()),
        to_seconds(state_.timer.get_time() - arrival_time_), info_.access_key,
        kRequestKindNames.at(std::to_underlying(info_.kind)), info_.keys.front(),
        request_.payload->get_size(), body_size, response.is_dropped ? 0 : response.status);
    std::ignore = std::fflush(stdout);
  }

  void damage_body(http::Body& body) const {
    body.bytes = plan_.corrupt_body(std::move(body.bytes));
    if (plan_.is_body_truncated) body.bytes = body.bytes.get_slice(0, body.bytes.size() / 2);
  }

  void pace_body(http::Body& body) const {
    // Below this, the transfer time is less than a timer's precision.
    constexpr Duration kMinPacedTime = 100us;
    if (plan_.links.empty() && plan_.get_transfer_time(body.bytes.size()) < kMinPacedTime) return;
    body.length = body.length.value_or(body.bytes.size());
    body.stream = make_paced_body(
        state_.timer, plan_,
        std::make_shared<http::BodySource>(http::Body{std::exchange(body.bytes, {})}));
  }

  EmulatorState& state_;
  const http::ServerRequest& http_request_;
  s3::Request request_;
  RemoteBodies& remote_bodies_;
  const RequestInfo info_ = describe_request(request_, http_request_.content_length.value_or(0));
  const TimePoint arrival_time_ = state_.timer.get_time();
  const RequestPlan plan_ = state_.faults.plan_request(info_, arrival_time_);
};

}  // namespace

Task<http::ServerResponse> serve_s3_request(EmulatorState& state,
                                            const http::ServerRequest& request,
                                            RemoteBodies& remote_bodies) {
  const s3::SecretLookup find_secret = [&](const std::string&) { return state.options.secret_key; };
  Reply<s3::Request> parsed = co_await s3::parse_request(request, find_secret);
  if (!parsed) co_return s3::make_error_response(parsed.error());
  Exchange exchange(state, request, *std::move(parsed), remote_bodies);
  co_return co_await exchange.produce_response();
}

}  // namespace blobpool::emulator
