#pragma once

#include <string>
#include <vector>

#include "http/message.h"

namespace blobpool::server {

/// Decides who may use the HTTP API.
struct AccessPolicy {
  /// Several tokens let clients move to a new one without an outage.
  std::vector<std::string> tokens;
  std::vector<std::string> read_only_tokens;

  /// Without tokens, every local program has full access, and the listener must be on loopback.
  [[nodiscard]] bool has_tokens() const { return !tokens.empty() || !read_only_tokens.empty(); }

  /// Fails with `unauthorized`.
  [[nodiscard]] Status check_request(const http::Headers& headers, bool is_write) const;
};

}  // namespace blobpool::server
