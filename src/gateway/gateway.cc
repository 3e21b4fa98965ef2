#include "gateway/gateway.h"

#include "base/clock.h"
#include "base/log.h"

namespace blobpool::gateway {

using s3::Action;
using s3::Reply;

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
  CO_ASSIGN_OR_RETURN(const std::uint64_t epoch, co_await admit_request(request));
  MemberBackend backend(member_, empty_buckets_,
                        {request.action,
                         ObjectWriter(member_, epoch, http_request.is_client_gone),
                         std::move(ordered.tickets),
                         {.origin = request.get_parameter("origin")}});
  Reply<http::ServerResponse> reply = co_await service_.execute_request(request, backend);
  if (!reply && reply.error().status == 409) {
    // The table may have been handed over since the request was admitted.
    CO_RETURN_IF_ERROR(co_await admit_request(request));
  }
  co_return reply;
}

Task<Reply<Gateway::OrderedRequest>> Gateway::receive_request(
    const http::ServerRequest& http_request) {
  const WriteOrder::Arrival arrival(write_order_);
  const s3::SecretLookup find_secret = [this](const std::string& access_key) {
    const server::GatewayKey* key = find_key(access_key);
    return key != nullptr ? std::optional(key->secret_key) : std::nullopt;
  };
  OrderedRequest ordered;
  CO_ASSIGN_OR_RETURN(ordered.request, co_await s3::parse_request(http_request, find_secret));
  const s3::ObjectName& name = ordered.request.name;
  if (s3::is_object_commit(ordered.request.action))
    ordered.tickets.push_back(arrival.take_ticket(name));
  for (const s3::KeyDelete& entry : ordered.request.deletes) {
    ordered.tickets.push_back(arrival.take_ticket({name.bucket, entry.key}));
  }
  co_return ordered;
}

Task<Result<std::uint64_t>> Gateway::admit_request(const s3::Request& request) {
  // The member itself refuses these reads while it is not live.
  if (request.action == Action::get_object || request.action == Action::head_object) co_return 0;
  const MemberStatus status = co_await member_.get_status();
  if (status.state != MemberState::live) {
    co_return make_error(ErrorCode::not_mounted, "member={} is {}", status.name,
                         get_member_state_name(status.state));
  }
  if (!s3::is_write(request.action)) co_return status.epoch;
  if (find_key(request.access_key)->is_read_only) {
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

const server::GatewayKey* Gateway::find_key(std::string_view access_key) const {
  const auto key = std::ranges::find(keys_, access_key, &server::GatewayKey::access_key);
  return key == keys_.end() ? nullptr : &*key;
}

}  // namespace blobpool::gateway
