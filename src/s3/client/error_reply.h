#pragma once

#include <cstdint>
#include <string>

#include "http/client.h"

namespace blobpool::s3 {

enum class RequestKind : std::uint8_t { read, write };

/// A reply that reports a failure.
struct ErrorReply {
  int status = 0;
  /// From the <Error> document. Empty if there is none, as in a proxy's reply.
  std::string code;
  std::string message;
  /// From x-amz-bucket-region.
  std::string bucket_region;
  /// The target of a redirect. It is not followed, because the signature covers the host.
  std::string location;

  static ErrorReply parse_response(const http::ClientResponse& response);

  /// Classifies the failure as store/object_store.h specifies. An absent key, or an absent bucket
  /// setting, is `not_found`.
  [[nodiscard]] Error to_error(RequestKind kind) const;
};

/// The code for a request that may have reached the store, but has no usable reply.
inline ErrorCode get_lost_reply_code(RequestKind kind) {
  return kind == RequestKind::write ? ErrorCode::outcome_unknown : ErrorCode::storage_unavailable;
}

}  // namespace blobpool::s3
