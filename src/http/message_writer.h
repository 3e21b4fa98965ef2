#pragma once

#include <functional>
#include <string>

#include "http/message.h"

namespace blobpool::http {

/// Returns the Content-Length of `body`, or nullopt if it needs chunked encoding.
std::optional<std::uint64_t> get_body_length(const Body& body);

/// Serializes a header, and replaces its framing fields by those of `body`, or by none if that is
/// null. Fails with `invalid_argument` if a line contains a line break.
Result<Bytes> format_header(std::string_view start_line, const Headers& headers, const Body* body);

/// Returns "HTTP/1.1 404 Not Found" for 404.
std::string format_status_line(int status);

struct WriteFailure {
  Error error;
  /// True if the body failed or had the wrong length, and false if the connection failed.
  bool is_body_failure = false;
};

using WriteFunction = std::function<Task<Status>(ByteChain)>;

/// Writes `header` and `body`. The caller must close the connection after a failure.
Task<std::expected<void, WriteFailure>> write_message(WriteFunction write, Bytes header, Body body);

}  // namespace blobpool::http
