#include "s3/server/authentication.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/hashing.h"
#include "http/fields.h"
#include "http/message_reader.h"

namespace blobpool::s3 {
namespace {

// Both limits are Amazon S3's.
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr std::uint64_t kMaxPresignedSeconds = 604'800;

struct SignatureFields {
  std::string_view credential;
  std::string_view signed_headers;
  std::string_view signature;
  std::string_view timestamp;
  std::string_view payload_hash;
  /// Present in a presigned URL.
  std::optional<std::chrono::seconds> lifetime;
};

std::unexpected<ServiceError> make_malformed_error(std::string_view cause) {
  return make_service_error(400, "AuthorizationHeaderMalformed", "{}", cause);
}

Reply<SignatureFields> parse_header_fields(const http::Headers& headers, std::string_view value) {
  if (!absl::ConsumePrefix(&value, kSigningAlgorithm)) {
    return make_service_error(400, "InvalidRequest", "only {} is supported", kSigningAlgorithm);
  }
  const std::optional<std::string_view> payload_hash = headers.find("x-amz-content-sha256");
  if (!payload_hash) {
    return make_service_error(400, "InvalidRequest", "the header x-amz-content-sha256 is required");
  }
  SignatureFields fields{.timestamp = headers.find("x-amz-date").value_or(""),
                         .payload_hash = *payload_hash};
  for (std::string_view field : absl::StrSplit(value, ',')) {
    field = absl::StripAsciiWhitespace(field);
    if (absl::ConsumePrefix(&field, "Credential=")) fields.credential = field;
    if (absl::ConsumePrefix(&field, "SignedHeaders=")) fields.signed_headers = field;
    if (absl::ConsumePrefix(&field, "Signature=")) fields.signature = field;
  }
  return fields;
}

Reply<SignatureFields> parse_query_fields(const http::Target& target) {
  const auto get_parameter = [&](std::string_view name) {
    return target.find_parameter(name).value_or("");
  };
  if (get_parameter("X-Amz-Algorithm") != kSigningAlgorithm) {
    return make_error(ErrorCode::unauthorized, "the request has no {} signature",
                      kSigningAlgorithm);
  }
  const std::optional<std::uint64_t> seconds = http::parse_decimal(get_parameter("X-Amz-Expires"));
  if (!seconds || *seconds > kMaxPresignedSeconds) {
    return make_error(ErrorCode::unauthorized, "X-Amz-Expires must be between 0 and {}",
                      kMaxPresignedSeconds);
  }
  return SignatureFields{get_parameter("X-Amz-Credential"),
                         get_parameter("X-Amz-SignedHeaders"),
                         get_parameter("X-Amz-Signature"),
                         get_parameter("X-Amz-Date"),
                         kUnsignedPayload,
                         std::chrono::seconds(*seconds)};
}

Reply<> check_timestamp(const SignatureFields& fields, WallTime now) {
  const std::optional<WallTime> time = http::parse_time(kTimestampFormat, fields.timestamp);
  if (!time) return make_error(ErrorCode::unauthorized, "X-Amz-Date is absent or malformed");
  if (fields.lifetime && now > *time + *fields.lifetime) {
    return make_error(ErrorCode::unauthorized, "the presigned URL has expired");
  }
  if (*time > now + kMaxClockSkew || (!fields.lifetime && *time < now - kMaxClockSkew)) {
    return make_service_error(403, "RequestTimeTooSkewed", "request_time={}, server_time={}",
                              fields.timestamp, http::format_time(kTimestampFormat, now));
  }
  return {};
}

// An unsigned x-amz-copy-source, for example, would let a presigned PUT read any object.
Reply<> check_signed_headers(const http::Headers& headers, const std::vector<std::string>& names) {
  // The canonical request has a field's value once for each occurrence of its name.
  std::set<std::string> distinct_names;
  for (const std::string& name : names) {
    if (!distinct_names.insert(absl::AsciiStrToLower(name)).second ||
        distinct_names.size() > http::kMaxHeaderFieldCount) {
      return make_malformed_error("SignedHeaders has a repeated name, or too many names");
    }
  }
  for (const auto& [name, value] : headers.get_fields()) {
    const bool must_be_signed = absl::EqualsIgnoreCase(name, "host") ||
                                (absl::StartsWithIgnoreCase(name, "x-amz-") &&
                                 !absl::EqualsIgnoreCase(name, "x-amz-content-sha256"));
    if (must_be_signed && !distinct_names.contains(absl::AsciiStrToLower(name))) {
      return make_error(ErrorCode::unauthorized, "header={} is not signed", name);
    }
  }
  return {};
}

}  // namespace

Reply<Authentication> authenticate_request(const http::ServerRequest& request,
                                           const http::Target& target,
                                           const SecretLookup& find_secret, WallTime now) {
  const std::optional<std::string_view> header = request.headers.find("Authorization");
  ASSIGN_OR_RETURN(const SignatureFields fields, header
                                                     ? parse_header_fields(request.headers, *header)
                                                     : parse_query_fields(target));
  const std::vector<std::string> credential = absl::StrSplit(fields.credential, '/');
  if (credential.size() != 5 || credential[0].empty()) {
    return make_malformed_error("Credential must be KEY/DATE/REGION/s3/aws4_request");
  }
  const std::optional<std::string> secret = find_secret(credential[0]);
  if (!secret) {
    return make_service_error(403, "InvalidAccessKeyId", "access_key={} is unknown", credential[0]);
  }
  RETURN_IF_ERROR(check_timestamp(fields, now));
  const std::vector<std::string> names = absl::StrSplit(fields.signed_headers, ';');
  RETURN_IF_ERROR(check_signed_headers(request.headers, names));

  Signer signer(*secret, std::string(fields.timestamp), credential[2]);
  std::string signature = signer.sign_request(
      make_canonical_request(request.method, target, request.headers, names, fields.payload_hash));
  if (!are_secrets_equal(signature, fields.signature)) {
    return make_service_error(403, "SignatureDoesNotMatch",
                              "the signature does not match the secret of access_key={}",
                              credential[0]);
  }
  return Authentication{credential[0], std::string(fields.payload_hash), std::move(signer),
                        std::move(signature)};
}

}  // namespace blobpool::s3
