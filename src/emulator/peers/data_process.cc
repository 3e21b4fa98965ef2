#include "emulator/peers/data_process.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "base/random.h"
#include "emulator/seeded_content.h"
#include "emulator/server/admin_api.h"
#include "emulator/server/paced_body.h"
#include "http/body_source.h"
#include "http/fields.h"

namespace blobpool::emulator {
namespace {

// The coordinator stores an upload up to this size, so that a read of it takes one message.
constexpr std::uint64_t kMaxForwardedUploadSize = 16 * kKiB;
constexpr Duration kClientPollInterval = 100ms;

bool is_large_upload(const http::ServerRequest& request) {
  if ((request.content_length <= kMaxForwardedUploadSize &&
       !request.headers.find("Transfer-Encoding")) ||
      request.target.starts_with(kAdminPathPrefix)) {
    return false;
  }
  const Result<http::Target> target = http::parse_target(request.target);
  const auto find_action = [&](const s3::ObjectName& name) {
    return s3::find_action(request.method, request.headers, *target, name);
  };
  return target && s3::parse_object_name(target->path)
                       .and_then(find_action)
                       .transform(s3::has_content_payload)
                       .value_or(false);
}

}  // namespace

/// The body of a forwarded request: the client's, or the summary of `upload` if that is not null.
/// Use it on the request's executor.
class DataProcess::RequestSource final : public ByteSource,
                                         public std::enable_shared_from_this<RequestSource> {
 public:
  RequestSource(DataProcess& process, const http::ServerRequest& request, std::string id,
                std::unique_ptr<s3::Payload> upload)
      : process_(process), request_(&request), id_(std::move(id)), upload_(std::move(upload)) {}

  Task<Result<Bytes>> read_next() override {
    if (upload_) co_return co_await store_upload();
    Result<Bytes> bytes = has_sent_summary_ ? Bytes() : co_await request_->body->read_next();
    if (bytes && bytes->empty()) {
      asio::co_spawn(
          co_await asio::this_coro::executor,
          [self = shared_from_this()] { return self->report_disconnection(); }, asio::detached);
    }
    co_return bytes;
  }

  /// Call it before the request's handler returns.
  void detach_request() { request_ = nullptr; }

 private:
  Task<Bytes> store_upload() {
    const std::unique_ptr<s3::Payload> upload = std::move(upload_);
    if (Result<ByteChain> body = co_await read_seeded_content(*upload)) {
      const std::scoped_lock lock(process_.mutex_);
      process_.bodies_[id_] = *std::move(body);
    }
    has_sent_summary_ = true;
    co_return encode_summary(upload->get_summary());
  }

  Task<> report_disconnection() {
    while (true) {
      co_await process_.state_.timer.sleep_for(kClientPollInterval);
      if (request_ == nullptr) co_return;
      if (request_->is_client_gone()) co_return process_.end_request(id_);
    }
  }

  DataProcess& process_;
  const http::ServerRequest* request_;
  std::string id_;
  std::unique_ptr<s3::Payload> upload_;
  bool has_sent_summary_ = false;
};

/// Reads a download's extents from their holders. The coordinator keeps them until its destruction.
class DataProcess::DownloadSource final : public ByteSource {
 public:
  DownloadSource(DataProcess& process, std::string id, std::deque<BodyExtent> extents)
      : process_(process), id_(std::move(id)), extents_(std::move(extents)) {}
  DownloadSource(const DownloadSource&) = delete;
  DownloadSource& operator=(const DownloadSource&) = delete;
  ~DownloadSource() override { process_.end_request(id_); }

  Task<Result<Bytes>> read_next() override {
    for (; !extents_.empty(); extents_.pop_front(), source_.reset()) {
      if (!source_) {
        CO_ASSIGN_OR_RETURN(source_, co_await open_first_extent());
      }
      CO_ASSIGN_OR_RETURN(Bytes bytes, co_await source_->read_next());
      if (!bytes.empty()) co_return bytes;
    }
    co_return Bytes();
  }

 private:
  Task<Result<std::shared_ptr<ByteSource>>> open_first_extent() {
    const BodyExtent& extent = extents_.front();
    if (extent.address != process_.address_)
      co_return co_await open_extent(process_.clients_, extent);
    CO_ASSIGN_OR_RETURN(ByteChain body,
                        process_.read_body(extent.id, {extent.offset, extent.length}));
    co_return std::make_shared<http::BodySource>(http::Body{std::move(body)});
  }

  DataProcess& process_;
  std::string id_;
  std::deque<BodyExtent> extents_;
  std::shared_ptr<ByteSource> source_;
};

Task<http::ServerResponse> DataProcess::forward_request(const http::ServerRequest& request) {
  const std::string id = fmt::format("{:016x}{:016x}", SystemRandomGenerator().generate_bits(),
                                     SystemRandomGenerator().generate_bits());
  http::ClientRequest message{"POST", std::string(kRequestPath) + id,
                              wrap_headers(request.headers)};
  message.headers.add("address", address_);
  message.headers.add("method", request.method);
  message.headers.add("target", request.target);
  if (request.content_length)
    message.headers.add("length", std::to_string(*request.content_length));
  if (request.is_from_loopback) message.headers.add("is-from-loopback", "1");

  std::unique_ptr<s3::Payload> upload;
  if (is_large_upload(request)) {
    s3::Reply<s3::Request> parsed = co_await s3::parse_request(
        request, [this](const std::string&) { return state_.options.secret_key; });
    if (!parsed) co_return s3::make_error_response(parsed.error());
    upload = std::move(parsed->payload);
    if (state_.options.etag_mode == s3::EtagMode::md5) upload->enable_md5();
    // Only the coordinator knows which checksums a multipart upload needs.
    if (parsed->action == s3::Action::upload_part) {
      for (const auto algorithm : s3::kChecksumAlgorithms) upload->enable_checksum(algorithm);
    }
    message.headers.add("has-summary", "1");
  }
  // The header is sent before the body is read, so the coordinator sees the request's arrival.
  const auto source = std::make_shared<RequestSource>(*this, request, id, std::move(upload));
  if (request.content_length > 0U || request.headers.find("Transfer-Encoding"))
    message.body.stream = source;
  auto reply = co_await clients_.send_request(state_.options.peers.front(), std::move(message));
  source->detach_request();
  if (reply && !reply->headers.find("is-upload-adopted")) free_body(id);
  Result<http::ServerResponse> response =
      reply ? co_await unwrap_response(*std::move(reply), id) : std::unexpected(reply.error());
  if (response) co_return *std::move(response);
  if (response.error().code != ErrorCode::storage_unavailable) end_request(id);
  // An error reply could imply that the request had no effect.
  if (response.error().code == ErrorCode::outcome_unknown)
    co_return http::ServerResponse{.is_dropped = true};
  co_return s3::make_error_response(response.error());
}

Task<Result<http::ServerResponse>> DataProcess::unwrap_response(http::ClientResponse reply,
                                                                std::string id) {
  const auto status = reply.headers.find("status").and_then(http::parse_decimal);
  http::ServerResponse response{
      .status = static_cast<int>(status.value_or(0)),
      .headers = unwrap_headers(reply.headers),
      .body = {.length = reply.headers.find("length").and_then(http::parse_decimal)},
      .is_dropped = !status};
  if (reply.headers.find("has-download")) {
    CO_ASSIGN_OR_RETURN(Download download, co_await read_download(*reply.stream));
    response.body.stream = make_paced_body(
        state_.timer, {.connection_bytes_per_second = download.bytes_per_second},
        std::make_shared<DownloadSource>(*this, std::move(id), std::move(download.extents)));
  } else if (reply.headers.find("Content-Length")) {
    CO_ASSIGN_OR_RETURN(response.body.bytes, co_await read_all(*reply.stream, UINT64_MAX));
  } else {
    response.body.stream = std::move(reply.stream);
  }
  co_return response;
}

Result<http::ServerResponse> DataProcess::serve_peer(const http::ServerRequest& request,
                                                     std::size_t connection_count) {
  ASSIGN_OR_RETURN(const http::Target target, http::parse_target(request.target));
  if (target.path == "/connections")
    return http::ServerResponse{.headers = {{"count", std::to_string(connection_count)}}};
  if (!target.path.starts_with(kBodyPath))
    return make_error(ErrorCode::not_found, "path={} is not a body", target.path);
  if (request.method == "DELETE") {
    free_body(target.segments.back());
    return http::ServerResponse();
  }
  const auto get_number = [&](std::string_view name) {
    return target.find_parameter(name).and_then(http::parse_decimal).value_or(0);
  };
  ASSIGN_OR_RETURN(ByteChain body,
                   read_body(target.segments.back(), {get_number("offset"), get_number("length")}));
  return http::ServerResponse{.body = {std::move(body)}};
}

Result<ByteChain> DataProcess::read_body(const std::string& id, ByteRange range) {
  const std::scoped_lock lock(mutex_);
  const auto entry = bodies_.find(id);
  if (entry == bodies_.end()) return make_error(ErrorCode::internal, "no body has id={}", id);
  return entry->second.get_slice(range.offset, range.length);
}

void DataProcess::free_body(const std::string& id) {
  std::unique_lock lock(mutex_);
  // Its pages are returned outside the lock.
  const auto entry = bodies_.extract(id);
  lock.unlock();
}

void DataProcess::end_request(const std::string& id) {
  clients_.release_resource(state_.options.peers.front(), std::string(kRequestPath) + id);
}

}  // namespace blobpool::emulator
