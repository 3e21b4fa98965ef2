#pragma once

#include <functional>
#include <optional>
#include <string>

#include "s3/server/service_error.h"
#include "s3/signature.h"

namespace blobpool::s3 {

/// Returns the secret key of an access key id, or nullopt if the id is unknown.
using SecretLookup = std::function<std::optional<std::string>(const std::string& access_key)>;

struct Authentication {
  std::string access_key;
  /// The value of x-amz-content-sha256, which the signature covers.
  std::string payload_hash;
  /// These two verify the chunks of a signed aws-chunked body.
  Signer signer;
  std::string signature;
};

/// Verifies the Signature Version 4 of the Authorization header or of a presigned URL.
Reply<Authentication> authenticate_request(const http::ServerRequest& request,
                                           const http::Target& target,
                                           const SecretLookup& find_secret, WallTime now);

}  // namespace blobpool::s3
