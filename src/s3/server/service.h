#pragma once

#include "s3/server/multipart_uploads.h"
#include "s3/server/request.h"

namespace blobpool::s3 {

enum class EtagMode : std::uint8_t {
  md5,
  /// As with SSE-KMS. Equal bodies get different ETags, and no MD5 is computed.
  random,
};

/// Executes S3 requests on a Backend. It holds only the unfinished multipart uploads, so each
/// request may bring its own Backend object. Thread-safe.
class Service {
 public:
  explicit Service(EtagMode etag_mode) : etag_mode_(etag_mode) {}

  Task<Reply<http::ServerResponse>> execute_request(Request& request, Backend& backend);
  MultipartUploads& get_uploads() { return uploads_; }

 private:
  EtagMode etag_mode_;
  MultipartUploads uploads_;
};

}  // namespace blobpool::s3
