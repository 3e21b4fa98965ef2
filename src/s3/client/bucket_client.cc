#include "s3/client/bucket_client.h"

#include "base/clock.h"
#include "base/errors.h"
#include "base/hashing.h"
#include "http/address_pool.h"
#include "http/fields.h"
#include "s3/client/aws_environment.h"

namespace blobpool::s3 {
namespace {

// Above the sum of the request scheduler's limits, so that a class whose requests are stalled
// leaves connections for the others.
constexpr std::size_t kMaxConnectionCount = 4096;

}  // namespace

Result<std::unique_ptr<BucketClient>> BucketClient::create(IoThreads& threads,
                                                           StoreOptions options) {
  ASSIGN_OR_RETURN(options, apply_aws_environment(std::move(options)));
  ASSIGN_OR_RETURN(BucketAddress address, resolve_bucket_address(options));
  const http::ClientOptions client_options{
      .origin = address.origin.to_string(),
      .tls_ca_file = options.tls_ca_file,
      .max_connection_count = kMaxConnectionCount,
      .addresses = std::make_shared<http::AddressPool>(address.origin.address)};
  std::unique_ptr<BucketClient> client(new BucketClient(threads, options, std::move(address)));
  ASSIGN_OR_RETURN(client->shared_client_, http::Client::create(threads, client_options));
  ASSIGN_OR_RETURN(client->reserved_client_,
                   http::Client::create(client->reserved_thread_, client_options));
  return client;
}

BucketClient::BucketClient(IoThreads& threads, const StoreOptions& options, BucketAddress address)
    : threads_(threads),
      address_(std::move(address)),
      region_(options.region),
      credentials_(std::bind_front(fetch_credentials, options)) {}

Executor BucketClient::get_executor(bool is_reserved) {
  return (is_reserved ? reserved_thread_ : threads_).get_next_executor();
}

Task<Result<http::ClientResponse>> BucketClient::send_request(SignedRequest request) {
  const bool is_head = request.request.method == "HEAD";
  const RequestKind kind =
      is_head || request.request.method == "GET" ? RequestKind::read : RequestKind::write;
  CO_RETURN_IF_ERROR(co_await sign_request(request));
  http::Client& client = request.is_reserved ? *reserved_client_ : *shared_client_;
  Result<http::ClientResponse> response = co_await client.send(std::move(request.request));
  if (has_error(response, ErrorCode::outcome_unknown)) {
    response.error().code = get_lost_reply_code(kind);
  } else if (has_error(response, ErrorCode::access_denied)) {
    response.error().message +=
        "; --endpoint-ca-file or AWS_CA_BUNDLE sets the trusted certificates";
  }
  if (!response || response->status == 200 || response->status == 206) co_return response;
  const ErrorReply error = ErrorReply::parse_response(*response);
  correct_signing_inputs(error, *response);
  Error classified = error.to_error(kind);
  // The reply to a HEAD has no error document.
  if (is_head && error.status == 404) classified.code = ErrorCode::not_found;
  if (request.reports_conflict && error.status == 409) classified.code = ErrorCode::conflict;
  co_return std::unexpected(std::move(classified));
}

void BucketClient::close_connections() {
  credentials_.stop_refreshing();
  shared_client_->close();
  reserved_client_->close();
}

Task<Status> BucketClient::sign_request(SignedRequest& request) {
  CO_ASSIGN_OR_RETURN(const Credentials credentials,
                      co_await credentials_.get_credentials(request.request.deadline));
  if (request.payload_hash.empty()) {
    request.payload_hash = compute_hash(request.request.body.bytes).to_hex();
  }
  request.request.headers.set("Host", address_.origin.get_authority());
  co_return add_signature(request.request, credentials, region_,
                          get_system_wall_time() + clock_offset_.load(), request.payload_hash);
}

void BucketClient::correct_signing_inputs(const ErrorReply& error,
                                          const http::ClientResponse& response) {
  if (error.code == "RequestTimeTooSkewed") {
    const auto date = response.headers.find("Date").and_then(http::parse_date);
    if (date) clock_offset_ = *date - get_system_wall_time();
  } else if (error.status == 400 || error.status == 403) {
    credentials_.request_refresh();
  }
}

}  // namespace blobpool::s3
