#include "s3/client/error_reply.h"

#include <absl/strings/match.h>

#include <pugixml.hpp>

#include "base/errors.h"

namespace blobpool::s3 {
namespace {

constexpr std::size_t kMaxMessageLength = 300;

/// For the codes of 4xx replies whose status alone would mislead.
std::optional<ErrorCode> classify_code(std::string_view code) {
  static const std::map<std::string_view, ErrorCode> kClasses = {
      {"NoSuchKey", ErrorCode::not_found},
      {"NoSuchLifecycleConfiguration", ErrorCode::not_found},
      {"ObjectLockConfigurationNotFoundError", ErrorCode::not_found},
      {"NoSuchObjectLockConfiguration", ErrorCode::not_found},
      {"ServerSideEncryptionConfigurationNotFoundError", ErrorCode::not_found},
      {"NoSuchBucket", ErrorCode::access_denied},
      {"EntityTooLarge", ErrorCode::too_large},
      {"KMS.ThrottlingException", ErrorCode::throttled},
      {"ThrottlingException", ErrorCode::throttled},
      // The request was damaged or delayed in transit, and the store discarded it.
      {"RequestTimeout", ErrorCode::storage_unavailable},
      {"IncompleteBody", ErrorCode::storage_unavailable},
      {"BadDigest", ErrorCode::storage_unavailable},
      {"XAmzContentSHA256Mismatch", ErrorCode::storage_unavailable},
      {"XAmzContentChecksumMismatch", ErrorCode::storage_unavailable},
      // The client corrects its clock or refreshes its credentials.
      {"RequestTimeTooSkewed", ErrorCode::storage_unavailable},
      {"ExpiredToken", ErrorCode::storage_unavailable},
      {"TokenRefreshRequired", ErrorCode::storage_unavailable},
  };
  const auto found = kClasses.find(code);
  return found == kClasses.end() ? std::nullopt : std::optional(found->second);
}

ErrorCode classify_status(int status, std::string_view code, RequestKind kind) {
  switch (status) {
    case 429:
      return ErrorCode::throttled;
    // A proxy also answers 503 when it has forwarded the request and lost the reply.
    case 503:
      return code == "SlowDown" || kind == RequestKind::read ? ErrorCode::throttled
                                                             : ErrorCode::outcome_unknown;
    // A wrong region, endpoint, session token or KMS key, and never a defect of the caller's input.
    case 301:
    case 308:
    case 400:
    case 401:
    case 403:
      return ErrorCode::access_denied;
    case 412:
      return ErrorCode::precondition_failed;
    case 416:
      return ErrorCode::invalid_range;
    case 405:
    case 501:
      return ErrorCode::unsupported;
    // A 404 without a known code comes from a proxy, and says nothing about the key.
    case 404:
    case 302:
    case 307:
      return ErrorCode::storage_unavailable;
    default:
      return get_lost_reply_code(kind);
  }
}

}  // namespace

ErrorReply ErrorReply::parse_response(const http::ClientResponse& response) {
  ErrorReply reply{.status = response.status};
  reply.bucket_region = response.headers.find("x-amz-bucket-region").value_or("");
  reply.location = response.headers.find("Location").value_or("").substr(0, kMaxMessageLength);
  pugi::xml_document document;
  if (document.load_buffer(response.body.data(), response.body.size())) {
    const pugi::xml_node error = document.child("Error");
    reply.code = error.child_value("Code");
    reply.message = std::string_view(error.child_value("Message")).substr(0, kMaxMessageLength);
  }
  return reply;
}

Error ErrorReply::to_error(RequestKind kind) const {
  const bool is_client_error = status >= 400 && status < 500;
  const std::optional<ErrorCode> known_code = is_client_error ? classify_code(code) : std::nullopt;
  Error error{known_code.value_or(classify_status(status, code, kind)),
              fmt::format("status={}", status)};
  if (!code.empty()) error.message += fmt::format(" code={}: {}", code, message);
  if (error.code == ErrorCode::access_denied && !bucket_region.empty()) {
    error.message += fmt::format(" (the bucket is in region={})", bucket_region);
  }
  if (absl::StrContainsIgnoreCase(message, "Object Lock")) {
    error.message += " (a pool cannot use a bucket with a default Object Lock retention)";
  }
  if (!location.empty()) error.message += fmt::format(" (redirected to location={})", location);
  return error;
}

}  // namespace blobpool::s3
