#include "emulator/peers/coordinator.h"

#include "base/clock.h"
#include "emulator/server/admin_api.h"
#include "emulator/server/s3_exchange.h"
#include "http/fields.h"

namespace blobpool::emulator {
namespace {

constexpr Duration kConnectionCountTimeout = 5s;

http::ServerResponse wrap_response(http::ServerResponse response) {
  // From the clock that stamps Last-Modified.
  response.headers.set("Date", http::format_date(get_system_wall_time()));
  http::Headers headers = wrap_headers(response.headers);
  if (!response.is_dropped) headers.add("status", std::to_string(response.status));
  if (const auto length = std::exchange(response.body.length, std::nullopt))
    headers.add("length", std::to_string(*length));
  return {.headers = std::move(headers), .body = std::move(response.body)};
}

}  // namespace

Task<Result<http::ServerResponse>> Coordinator::serve_peer(const http::ServerRequest& request) {
  if (!request.target.starts_with(kRequestPath))
    co_return make_error(ErrorCode::not_found, "target={} is not a request", request.target);
  const std::string id = request.target.substr(kRequestPath.size());
  if (request.method == "POST") co_return co_await execute_request(request, id);
  end_request(id);
  co_return http::ServerResponse();
}

Task<http::ServerResponse> Coordinator::execute_request(const http::ServerRequest& message,
                                                        std::string id) {
  const http::Headers& headers = message.headers;
  const std::string address(headers.find("address").value_or(""));
  const auto forwarded = std::make_shared<ForwardedRequest>();
  {
    const std::scoped_lock lock(mutex_);
    requests_[id] = forwarded;
    data_addresses_.insert(address);
  }
  const http::ServerRequest request{
      .method = std::string(headers.find("method").value_or("")),
      .target = std::string(headers.find("target").value_or("")),
      .headers = unwrap_headers(headers),
      .content_length = headers.find("length").and_then(http::parse_decimal),
      .is_from_loopback = headers.find("is-from-loopback").has_value(),
      .body = message.body,
      .is_client_gone = [&] { return forwarded->is_client_gone || message.is_client_gone(); }};
  RemoteBodies& bodies = forwarded->bodies;
  bool is_upload_adopted = false;
  if (headers.find("has-summary")) {
    bodies.adopt_upload = [&](std::uint64_t size) {
      is_upload_adopted = true;
      return std::make_shared<BodyPiece>(clients_, BodyExtent{address, id, 0, size});
    };
  }

  http::ServerResponse response;
  if (request.target.starts_with(kAdminPathPrefix)) {
    const std::size_t connection_count = request.method == "GET" ? co_await count_connections() : 0;
    response = co_await serve_admin_request(state_, request, connection_count);
  } else {
    response = co_await serve_s3_request(state_, request, bodies);
  }
  response = wrap_response(std::move(response));
  if (is_upload_adopted) response.headers.add("is-upload-adopted", "1");
  if (bodies.download.extents.empty()) {
    end_request(id);
  } else {
    response.headers.add("has-download", "1");
    response.body.bytes = encode_download(bodies.download);
  }
  co_return response;
}

void Coordinator::end_request(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = requests_.extract(id)) entry.mapped()->is_client_gone = true;
}

Task<std::size_t> Coordinator::count_connections() {
  std::unique_lock lock(mutex_);
  const std::set<std::string> addresses = data_addresses_;
  lock.unlock();
  const http::ClientRequest request{.target = "/connections",
                                    .deadline = get_boot_time() + kConnectionCountTimeout};
  std::size_t count = 0;
  for (const std::string& address : addresses) {
    if (const auto reply = co_await clients_.send_request(address, request))
      count += reply->headers.find("count").and_then(http::parse_decimal).value_or(0);
  }
  co_return count;
}

}  // namespace blobpool::emulator
