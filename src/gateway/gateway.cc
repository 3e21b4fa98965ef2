#include "gateway/gateway.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/clock.h"
#include "base/log.h"

namespace blobpool::gateway {

using s3::Action;
using s3::Reply;

namespace {

// A shutdown does not wait for a multipart upload that has had no request for this long.
constexpr Duration kAbandonedUploadAge = 5min;
constexpr Duration kDrainPollInterval = 10ms;
// The entries, the XML tree and the text of 1,000 keys.
constexpr std::uint64_t kListMemorySize = 3 * kMiB;

bool continues_upload(Action action) {
  return action == Action::upload_part || action == Action::copy_part ||
         action == Action::list_parts || action == Action::complete_upload ||
         action == Action::abort_upload;
}

}  // namespace

Task<http::ServerResponse> Gateway::handle_request(const http::ServerRequest& http_request) {
  const TimePoint start_time = get_boot_time();
  std::optional<Action> action;
  Reply<http::ServerResponse> reply = co_await execute_request(http_request, action);
  observe_request_(action, reply ? reply->status : reply.error().status,
                   get_boot_time() - start_time);
  if (reply) co_return *std::move(reply);
  if (reply.error().status == 500) {
    log_event(LogLevel::error, "gateway_request_failed", "method={} error={}", http_request.method,
              reply.error().message);
  }
  co_return s3::make_error_response(reply.error());
}

Task<Reply<http::ServerResponse>> Gateway::execute_request(const http::ServerRequest& http_request,
                                                           std::optional<Action>& action) {
  CO_ASSIGN_OR_RETURN(OrderedRequest ordered, co_await receive_request(http_request));
  s3::Request& request = ordered.request;
  action = request.action;
  if (s3::is_write(request.action))
    CO_RETURN_IF_ERROR(check_protection_headers(request.headers, encryption_));
  const std::size_t creation_count = action == Action::create_upload ? 1 : 0;
  pending_creation_count_ += creation_count;
  const absl::Cleanup end_creation = [&] { pending_creation_count_ -= creation_count; };
  CO_ASSIGN_OR_RETURN(const std::uint64_t epoch, co_await admit_request(ordered));
  if (action == Action::list_objects || action == Action::list_versions) {
    CO_RETURN_IF_ERROR(co_await http_request.reserve_reply_memory(kListMemorySize));
  }
  MemberBackend backend(
      member_, empty_buckets_, commit_mount_changes_,
      {request.action,
       ObjectWriter(member_, request.name.bucket, epoch, http_request.is_client_gone),
       std::move(ordered.tickets),
       {.origin = request.get_parameter("origin")}});
  Reply<http::ServerResponse> reply = co_await service_.execute_request(request, backend);
  if (!reply && reply.error().status == 409) {
    // The table may have been handed over since the request was admitted.
    CO_RETURN_IF_ERROR(co_await admit_request(ordered));
  }
  co_return reply;
}

Task<Reply<Gateway::OrderedRequest>> Gateway::receive_request(
    const http::ServerRequest& http_request) {
  const WriteOrder::Arrival arrival(write_order_);
  OrderedRequest ordered;
  const s3::SecretLookup find_secret =
      [&](const std::string& access_key) -> std::optional<std::string> {
    const std::shared_ptr<const KeyList> keys = keys_;
    const auto key = std::ranges::find(*keys, access_key, &server::GatewayKey::access_key);
    if (key == keys->end()) return std::nullopt;
    ordered.has_read_only_key = key->is_read_only;
    return key->secret_key;
  };
  CO_ASSIGN_OR_RETURN(ordered.request, co_await s3::parse_request(http_request, find_secret));
  const s3::ObjectName& name = ordered.request.name;
  const auto take_ticket = [&](const std::string& key) {
    return arrival.take_ticket({name.bucket, key}).transform([&](WriteOrder::Ticket ticket) {
      ordered.tickets.push_back(std::move(ticket));
    });
  };
  if (s3::is_object_commit(ordered.request.action)) CO_RETURN_IF_ERROR(take_ticket(name.key));
  for (const s3::KeyDelete& entry : ordered.request.deletes) {
    CO_RETURN_IF_ERROR(take_ticket(entry.key));
  }
  co_return ordered;
}

Task<Result<std::uint64_t>> Gateway::admit_request(const OrderedRequest& ordered) {
  const s3::Request& request = ordered.request;
  if (is_draining_ && !continues_upload(request.action)) {
    co_return make_error(ErrorCode::not_mounted, "the member is shutting down");
  }
  // The member itself refuses these reads while it is not live.
  if (request.action == Action::get_object || request.action == Action::head_object) co_return 0;
  const MemberStatus status = co_await member_.get_status();
  if (status.state != MemberState::live) {
    co_return make_error(ErrorCode::not_mounted, "member={} is {}", status.name,
                         get_member_state_name(status.state));
  }
  if (!s3::is_write(request.action)) co_return status.epoch;
  if (ordered.has_read_only_key) {
    co_return make_error(ErrorCode::unauthorized, "access_key={} is read-only", request.access_key);
  }
  const std::string& table = request.name.bucket;
  CO_ASSIGN_OR_RETURN(const TableAccess access, co_await member_.get_table_access(table));
  if (access.is_writable) co_return status.epoch;
  if (access.writer.empty() || access.writer == status.name) {
    co_return make_error(ErrorCode::not_mounted, "table={} is being handed over", table);
  }
  co_return make_error(ErrorCode::unauthorized,
                       "table={} follows member={}, so it is read-only here", table, access.writer);
}

bool Gateway::wait_for_uploads(TimePoint deadline) {
  const TimePoint min_use_time = get_boot_time() - kAbandonedUploadAge;
  while (pending_creation_count_ > 0 ||
         service_.get_uploads().has_upload_used_since(min_use_time)) {
    if (get_boot_time() >= deadline) return false;
    std::this_thread::sleep_for(kDrainPollInterval);
  }
  return true;
}

}  // namespace blobpool::gateway
