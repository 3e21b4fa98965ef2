#include "store/s3/s3_store.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/md5.h>

#include <boost/endian/buffers.hpp>

#include "base/hashing.h"
#include "base/runtime.h"
#include "http/fields.h"
#include "s3/client/bucket_client.h"
#include "store/s3/s3_bucket_settings.h"
#include "store/s3/s3_replies.h"

namespace blobpool {
namespace {

std::string encode_base64(const unsigned char* bytes, std::size_t size) {
  return absl::Base64Escape(std::string(bytes, bytes + size));
}

std::string compute_content_md5(std::string_view body) {
  std::array<unsigned char, MD5_DIGEST_LENGTH> digest{};
  BLOBPOOL_ASSERT(EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr));
  return encode_base64(digest.data(), digest.size());
}

Result<http::Headers> make_encryption_headers(const StoreOptions& options) {
  const std::string& algorithm = options.server_side_encryption;
  const bool is_kms = algorithm == "aws:kms" || algorithm == "aws:kms:dsse";
  if (!algorithm.empty() && algorithm != "AES256" && !is_kms) {
    return make_error(ErrorCode::invalid_argument,
                      "server_side_encryption={:?} is not AES256, aws:kms or aws:kms:dsse",
                      algorithm);
  }
  if (!options.kms_key_id.empty() && !is_kms) {
    return make_error(ErrorCode::invalid_argument,
                      "kms_key_id requires server_side_encryption=aws:kms or aws:kms:dsse");
  }
  http::Headers headers;
  if (!algorithm.empty()) headers.add("x-amz-server-side-encryption", algorithm);
  // Otherwise each request calls KMS, whose quota lease renewals would share with the whole
  // account. aws:kms:dsse does not support Bucket Keys.
  if (algorithm == "aws:kms")
    headers.add("x-amz-server-side-encryption-bucket-key-enabled", "true");
  if (!options.kms_key_id.empty()) {
    headers.add("x-amz-server-side-encryption-aws-kms-key-id", options.kms_key_id);
  }
  return headers;
}

bool is_reserved(const RequestOptions& options) {
  return options.request_class == RequestClass::renewal;
}

s3::SignedRequest make_request(std::string method, std::string target,
                               const RequestOptions& options) {
  return {.request = {.method = std::move(method),
                      .target = std::move(target),
                      .deadline = options.deadline},
          .is_reserved = is_reserved(options)};
}

class HttpS3Store final : public S3Store {
 public:
  HttpS3Store(std::unique_ptr<s3::BucketClient> client, http::Headers encryption_headers)
      : client_(std::move(client)),
        address_(client_->get_address()),
        encryption_headers_(std::move(encryption_headers)) {}

  Task<Result<GetReply>> get_object(GetRequest request, RequestOptions options) override {
    std::string description = "GET " + request.key;
    return run_request(std::move(description), s3::RequestKind::read, options,
                       send_get(std::move(request), options));
  }

  Task<Result<PutReply>> put_object(PutRequest request, RequestOptions options) override {
    std::string description = "PUT " + request.key;
    // Every commit waits for the compare-and-swap in flight, so it must not wait for bulk
    // transfers, or for a new connection because a backlog has taken the idle ones.
    if (request.if_match) options.request_class = RequestClass::renewal;
    if (request.copy_source) options.reports_unsupported = true;
    return run_request(std::move(description), s3::RequestKind::write, options,
                       send_put(std::move(request), options));
  }

  Task<Result<ListReply>> list_objects(ListRequest request, RequestOptions options) override {
    std::string description = "LIST " + request.prefix;
    return run_request(std::move(description), s3::RequestKind::read, options,
                       send_list(std::move(request), options));
  }

  Task<Result<DeleteReply>> delete_objects(std::vector<std::string> keys,
                                           RequestOptions options) override {
    std::string description = fmt::format("DELETE key_count={}", keys.size());
    return run_request(std::move(description), s3::RequestKind::write, options,
                       send_delete(std::move(keys), options));
  }

  [[nodiscard]] std::string get_location() const override { return address_.get_location(); }

  Task<Result<std::vector<std::string>>> check_bucket_settings(TimePoint deadline) override {
    std::string encryption(encryption_headers_.find("x-amz-server-side-encryption").value_or(""));
    return run_on(client_->get_executor(false),
                  check_s3_bucket_settings(*client_, std::move(encryption), deadline));
  }

  void close() override { client_->close_connections(); }

 private:
  enum class EtagForm : std::uint8_t { unknown, quoted, unquoted };

  /// Keeps hashing, signing and XML off the caller's thread.
  template <typename Reply>
  Task<Result<Reply>> run_request(std::string description, s3::RequestKind kind,
                                  RequestOptions options, Task<Result<Reply>> task) {
    Result<Reply> reply =
        co_await run_on(client_->get_executor(is_reserved(options)), std::move(task));
    // A gateway under maintenance gives this answer to requests that the store implements.
    if (has_error(reply, ErrorCode::unsupported) && !options.reports_unsupported)
      reply.error().code = s3::get_lost_reply_code(kind);
    if (!reply)
      co_return make_error(reply.error().code, "{}: {}", description, reply.error().message);
    co_return reply;
  }

  Task<Result<GetReply>> send_get(GetRequest get, RequestOptions options) {
    s3::SignedRequest request = make_request(get.is_checksum_only ? "HEAD" : "GET",
                                             address_.get_object_target(get.key), options);
    if (get.is_checksum_only) request.request.headers.add("x-amz-checksum-mode", "ENABLED");
    if (get.range) {
      // HTTP has no empty range, and S3 ignores a range whose end it cannot represent.
      const auto length = std::clamp<std::uint64_t>(get.range->length, 1, INT64_MAX / 2);
      request.request.headers.add("Range", http::format_range({get.range->offset, length}));
    }
    const TimePoint sent_at = get_boot_time();
    CO_ASSIGN_OR_RETURN(const auto response, co_await client_->send_request(std::move(request)));
    if (get.is_checksum_only) co_return GetReply{.stored_crc32c = decode_stored_crc32c(response)};
    co_return decode_get_reply(response, get.range, sent_at);
  }

  // HTTP and some stores require a quoted ETag in If-Match, but Ceph RGW matches only an unquoted
  // one. Until either form has succeeded, a refused PUT is repeated without the quotes. So is the
  // false condition of the startup probe, which thus shows that the store ignores neither form.
  Task<Result<PutReply>> send_put(PutRequest put, RequestOptions options) {
    const std::string etag = put.if_match.value_or("");
    if (!etag.starts_with('"')) co_return co_await send_put_once(std::move(put), options);
    const EtagForm form = etag_form_;
    Result<PutReply> quoted_reply;
    if (form != EtagForm::unquoted) {
      quoted_reply = co_await send_put_once(put, options);
      if (quoted_reply) etag_form_ = EtagForm::quoted;
      if (form == EtagForm::quoted || !has_error(quoted_reply, ErrorCode::precondition_failed)) {
        co_return quoted_reply;
      }
    }
    put.if_match = etag.substr(1, etag.size() - 2);
    Result<PutReply> reply = co_await send_put_once(std::move(put), options);
    if (reply) etag_form_ = EtagForm::unquoted;
    // A store may reject the form, or a second request for the key within a second.
    const bool is_refused = has_error(reply, ErrorCode::access_denied) ||
                            has_error(reply, ErrorCode::unsupported) ||
                            has_error(reply, ErrorCode::throttled);
    co_return form == EtagForm::unknown&& is_refused ? quoted_reply : reply;
  }

  Task<Result<PutReply>> send_put_once(PutRequest put, RequestOptions options) {
    s3::SignedRequest request = make_request("PUT", address_.get_object_target(put.key), options);
    request.reports_conflict = put.reports_conflict;
    request.request.body.bytes = std::move(put.body);
    if (const auto& body = put.streamed_body)
      request.request.body = {{}, body->open_stream(), body->size};
    http::Headers& headers = request.request.headers = encryption_headers_;
    if (put.if_match) headers.add("If-Match", *put.if_match);
    if (put.if_absent) headers.add("If-None-Match", "*");
    if (put.copy_source) headers.add("x-amz-copy-source", http::encode_path(put.copy_source->path));
    if (put.body_hash) {
      request.payload_hash = put.body_hash->to_hex();
    } else if (put.body_crc32c) {
      const boost::endian::big_uint32_buf_t checksum(*put.body_crc32c);
      headers.add("x-amz-checksum-crc32c", encode_base64(checksum.data(), sizeof(checksum)));
      request.payload_hash = s3::kUnsignedPayload;
    }
    const TimePoint sent_at = get_boot_time();
    auto response = co_await client_->send_request(std::move(request));
    if (response && put.copy_source) co_return decode_copy_reply(*std::move(response), sent_at);
    if (response) co_return decode_put_reply(*response, sent_at);
    // Amazon S3 answers If-Match on an absent key with 404. A copy's 404 is about its source.
    if (has_error(response, ErrorCode::not_found) && !put.copy_source) {
      response.error().code =
          put.if_match ? ErrorCode::precondition_failed : ErrorCode::storage_unavailable;
    }
    co_return std::unexpected(std::move(response).error());
  }

  Task<Result<ListReply>> send_list(ListRequest list, RequestOptions options) {
    http::QueryParameters parameters{{"list-type", "2"},
                                     {"encoding-type", "url"},
                                     {"prefix", address_.key_prefix + list.prefix},
                                     {"max-keys", std::to_string(list.max_key_count)}};
    if (list.has_delimiter) parameters.emplace_back("delimiter", "/");
    if (!list.continuation_token.empty()) {
      parameters.emplace_back("continuation-token", std::move(list.continuation_token));
    } else if (!list.start_after.empty()) {
      parameters.emplace_back("start-after", address_.key_prefix + list.start_after);
    }
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await client_->send_request(
                            make_request("GET", address_.get_bucket_target(parameters), options)));
    co_return decode_list_reply(response.body.get_view(), address_.key_prefix);
  }

  Task<Result<DeleteReply>> send_delete(std::vector<std::string> keys, RequestOptions options) {
    BLOBPOOL_ASSERT(keys.size() <= kMaxDeleteKeyCount);
    if (keys.empty()) co_return DeleteReply();
    s3::SignedRequest request =
        make_request("POST", address_.get_bucket_target({{"delete", ""}}), options);
    const Bytes body(encode_delete_request(keys, address_.key_prefix));
    request.request.headers.add("Content-MD5", compute_content_md5(body.get_view()));
    request.request.headers.add("Content-Type", "application/xml");
    request.request.body.bytes = body;
    CO_ASSIGN_OR_RETURN(const auto response, co_await client_->send_request(std::move(request)));
    co_return decode_delete_reply(response.body.get_view(), address_.key_prefix);
  }

  const std::unique_ptr<s3::BucketClient> client_;
  const s3::BucketAddress& address_;
  const http::Headers encryption_headers_;
  std::atomic<EtagForm> etag_form_ = EtagForm::unknown;
};

}  // namespace

Result<std::unique_ptr<S3Store>> S3Store::create(IoThreads& threads, const StoreOptions& options) {
  ASSIGN_OR_RETURN(http::Headers encryption_headers, make_encryption_headers(options));
  ASSIGN_OR_RETURN(auto client, s3::BucketClient::create(threads, options));
  return std::make_unique<HttpS3Store>(std::move(client), std::move(encryption_headers));
}

}  // namespace blobpool
