#pragma once

#include <span>
#include <string>
#include <string_view>

#include "blobpool/hash.h"
#include "http/client.h"
#include "http/url.h"

// AWS Signature Version 4, for signing and for verification.

namespace blobpool::s3 {

inline constexpr std::string_view kSigningAlgorithm = "AWS4-HMAC-SHA256";
inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";
/// The format of X-Amz-Date, for http::format_time and http::parse_time.
inline constexpr std::string_view kTimestampFormat = "%E4Y%m%dT%H%M%SZ";

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  /// Empty for long-term credentials.
  std::string session_token;
};

/// Returns the canonical request. `signed_headers` are lower-case and sorted. `payload_hash` is the
/// value of x-amz-content-sha256. The parameter X-Amz-Signature of a presigned URL is left out.
std::string make_canonical_request(std::string_view method, const http::Target& target,
                                   const http::Headers& headers,
                                   std::span<const std::string> signed_headers,
                                   std::string_view payload_hash);

/// Computes the signatures, in hexadecimal, of one request to the service "s3".
class Signer {
 public:
  /// `timestamp` is the value of X-Amz-Date.
  Signer(std::string_view secret_access_key, std::string timestamp, std::string_view region);

  /// DATE/REGION/s3/aws4_request.
  [[nodiscard]] const std::string& get_scope() const { return scope_; }

  [[nodiscard]] std::string sign_request(std::string_view canonical_request) const;
  /// For an aws-chunked body, where the first `previous_signature` is the request's.
  [[nodiscard]] std::string sign_chunk(std::string_view previous_signature,
                                       const Hash& chunk_hash) const;
  /// `trailer` consists of "name:value\n" lines.
  [[nodiscard]] std::string sign_trailer(std::string_view previous_signature,
                                         std::string_view trailer) const;

 private:
  [[nodiscard]] std::string sign_text(std::string_view algorithm_suffix,
                                      std::string_view text) const;

  std::string timestamp_;
  std::string scope_;
  Hash key_;
};

/// Adds the x-amz-* and Authorization headers, and signs every header of `request`, which must
/// include Host. `payload_hash` is a hexadecimal SHA-256 or kUnsignedPayload.
Status add_signature(http::ClientRequest& request, const Credentials& credentials,
                     std::string_view region, WallTime time, std::string_view payload_hash);

}  // namespace blobpool::s3
