#include "s3/server/payload.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "http/fields.h"

namespace blobpool::s3 {
namespace {

constexpr std::string_view kPayloadHashHeader = "x-amz-content-sha256";
constexpr std::size_t kMd5Size = 16;
constexpr std::array<std::string_view, 3> kChunkedModes = {
    "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD",
    "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"};

Reply<> check_size(std::uint64_t size) {
  if (size <= kMaxPayloadSize) return {};
  return make_error(ErrorCode::too_large, "the body exceeds max_size={} bytes", kMaxPayloadSize);
}

}  // namespace

Reply<std::unique_ptr<Payload>> Payload::open(const http::ServerRequest& request,
                                              const http::Headers& headers,
                                              const Authentication& authentication,
                                              bool has_checksum_headers) {
  auto payload = std::make_unique<Payload>(*request.body);
  payload->announced_size_ = request.content_length;
  const std::string& payload_hash = authentication.payload_hash;
  if (std::ranges::contains(kChunkedModes, payload_hash)) {
    payload->decoder_.emplace(*request.body, authentication);
    payload->announced_size_ =
        headers.find("x-amz-decoded-content-length").and_then(http::parse_decimal);
  } else if (Hash::parse_hex(payload_hash)) {
    payload->add_expectation({"sha256", std::string(kPayloadHashHeader), payload_hash});
  } else if (payload_hash != kUnsignedPayload) {
    return make_error(ErrorCode::invalid_argument, "{}={} is not supported", kPayloadHashHeader,
                      payload_hash);
  }
  RETURN_IF_ERROR(check_size(payload->announced_size_.value_or(0)));

  if (const auto md5 = headers.find("Content-MD5")) {
    std::string binary;
    if (!absl::Base64Unescape(*md5, &binary) || binary.size() != kMd5Size) {
      return make_service_error(400, "InvalidDigest", "Content-MD5={} is malformed", *md5);
    }
    payload->add_expectation({"md5", "content-md5", std::string(*md5)});
  }
  if (has_checksum_headers) RETURN_IF_ERROR(payload->expect_checksums(headers));
  return payload;
}

Task<Result<Bytes>> Payload::read_next() {
  Reply<Bytes> bytes = co_await read_verified();
  if (bytes) co_return *std::move(bytes);
  failure_ = std::move(bytes).error();
  co_return make_error(ErrorCode::invalid_argument, "{}", failure_->message);
}

std::string Payload::get_md5() const {
  const auto entry = digests_.find("md5");
  return entry == digests_.end() ? "" : entry->second.value;
}

Metadata Payload::get_checksum_headers() const {
  Metadata headers;
  for (const std::string& algorithm : checksum_algorithms_) {
    headers.emplace_back(make_checksum_header(algorithm),
                         absl::Base64Escape(digests_.at(algorithm).value));
  }
  return headers;
}

PayloadSummary Payload::get_summary() const {
  PayloadSummary summary{.size = size_, .failure = failure_};
  for (const auto& [algorithm, state] : digests_) summary.digests[algorithm] = state.value;
  return summary;
}

void Payload::set_summary(const PayloadSummary& summary) {
  size_ = summary.size;
  failure_ = summary.failure;
  for (const auto& [algorithm, value] : summary.digests) digests_[algorithm].value = value;
  is_finished_ = true;
}

void Payload::enable_checksum(std::string_view algorithm) {
  add_digest(*checksum_algorithms_.emplace(algorithm).first);
}

void Payload::add_digest(const std::string& algorithm) {
  if (!digests_.contains(algorithm)) digests_[algorithm].digest = Digest::create(algorithm);
}

void Payload::add_expectation(Expectation expectation) {
  add_digest(expectation.algorithm);
  expectations_.push_back(std::move(expectation));
}

Reply<> Payload::expect_checksums(const http::Headers& headers) {
  const std::optional<std::string_view> trailer = headers.find("x-amz-trailer");
  bool is_trailer_supported = false;
  for (const std::string_view algorithm : kChecksumAlgorithms) {
    std::string name = make_checksum_header(algorithm);
    const std::optional<std::string> value(headers.find(name));
    const bool is_trailer = decoder_ && absl::EqualsIgnoreCase(trailer.value_or(""), name);
    is_trailer_supported = is_trailer_supported || is_trailer;
    if (!value && !is_trailer) continue;
    enable_checksum(algorithm);
    add_expectation({std::string(algorithm), std::move(name), value});
  }
  const bool has_xxhash = std::ranges::any_of(headers.get_fields(), [](const auto& field) {
    return absl::StartsWithIgnoreCase(field.first, "x-amz-checksum-xxhash");
  });
  if (has_xxhash || (trailer && !is_trailer_supported)) {
    return make_service_error(501, "NotImplemented", "the checksum algorithm is not supported");
  }
  return {};
}

Task<Reply<Bytes>> Payload::read_verified() {
  if (failure_) co_return std::unexpected(*failure_);
  if (is_finished_) co_return Bytes();
  Bytes bytes;
  if (decoder_) {
    CO_ASSIGN_OR_RETURN(bytes, co_await decoder_->read_next());
  } else {
    CO_ASSIGN_OR_RETURN(bytes, co_await source_.read_next());
  }
  size_ += bytes.size();
  CO_RETURN_IF_ERROR(check_size(size_));
  for (auto& [algorithm, state] : digests_) state.digest->update(bytes.get_view());
  is_finished_ = bytes.empty();
  if (is_finished_) CO_RETURN_IF_ERROR(verify_body());
  co_return bytes;
}

Reply<> Payload::verify_body() {
  if (announced_size_ && size_ != *announced_size_) {
    return make_service_error(400, "IncompleteBody", "expected_size={}, actual_size={}",
                              *announced_size_, size_);
  }
  for (auto& [algorithm, state] : digests_) state.value = state.digest->finish();
  for (auto& [algorithm, header, expected] : expectations_) {
    if (!expected && decoder_) expected = decoder_->get_trailers().find(header);
    const bool is_payload_hash = header == kPayloadHashHeader;
    const std::string& binary = digests_.at(algorithm).value;
    const std::string actual =
        is_payload_hash ? absl::BytesToHexString(binary) : absl::Base64Escape(binary);
    if (expected != actual) {
      return make_service_error(400, is_payload_hash ? "XAmzContentSHA256Mismatch" : "BadDigest",
                                "{}: expected={}, actual={}", header, expected.value_or(""),
                                actual);
    }
  }
  return {};
}

}  // namespace blobpool::s3
