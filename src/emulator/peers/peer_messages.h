#pragma once

#include <deque>

#include "s3/server/payload.h"

namespace blobpool::emulator {

/// On the coordinator, followed by a request's id. POST executes the request. DELETE reports that
/// its client has gone, or that the extents of its reply have been read.
inline constexpr std::string_view kRequestPath = "/requests/";
/// On a data process, followed by the id of an upload's request. GET reads a range of its body, and
/// DELETE frees it.
inline constexpr std::string_view kBodyPath = "/bodies/";

/// A range of the body `id` in the data process at `address`.
struct BodyExtent {
  std::string address;
  std::string id;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

/// A reply's body that the data process reads from its holders.
struct Download {
  std::deque<BodyExtent> extents;
  /// 0 is unlimited.
  double bytes_per_second = 0;
};

/// Prefixes the names, so that the fields pass through another message unchanged.
http::Headers wrap_headers(const http::Headers& headers);
http::Headers unwrap_headers(const http::Headers& headers);

Bytes encode_summary(s3::PayloadSummary summary);
Bytes encode_download(const Download& download);
/// These two throw on a malformed message.
Task<Result<s3::PayloadSummary>> read_summary(ByteSource& source);
Task<Result<Download>> read_download(ByteSource& source);

}  // namespace blobpool::emulator
