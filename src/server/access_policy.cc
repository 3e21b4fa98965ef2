#include "server/access_policy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "base/errors.h"
#include "base/hashing.h"
#include "http/url.h"

namespace blobpool::server {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";

bool contains_token(const std::vector<std::string>& tokens, std::string_view token) {
  return std::ranges::any_of(
      tokens, [&](const std::string& known) { return are_secrets_equal(known, token); });
}

/// A web page in the operator's browser can reach loopback. A browser adds Origin to every request
/// that can write, and Sec-Fetch-Site to embedded reads; after DNS rebinding, Host gives it away.
Status check_not_from_web_page(const http::Headers& headers) {
  const std::string_view site = headers.find("Sec-Fetch-Site").value_or("none");
  if (headers.find("Origin") || (site != "none" && site != "same-origin")) {
    return make_error(ErrorCode::unauthorized,
                      "a listener without a token refuses requests from web pages (the request has "
                      "an Origin header or a cross-site Sec-Fetch-Site header)");
  }
  const std::string_view host = headers.find("Host").value_or("localhost");
  if (const auto address = http::parse_host_port(host, 0); !address || !address->is_loopback()) {
    return make_error(ErrorCode::unauthorized,
                      "host={:?} is not a loopback name; set BLOBPOOL_TOKEN on the member to serve "
                      "other names",
                      host);
  }
  return {};
}

}  // namespace

Status AccessPolicy::check_request(const http::Headers& headers, bool is_write) const {
  if (!has_tokens()) return check_not_from_web_page(headers);
  const std::string_view authorization = headers.find("Authorization").value_or("");
  if (!absl::StartsWithIgnoreCase(authorization, kBearerPrefix)) {
    return make_error(ErrorCode::unauthorized,
                      "the request has no bearer token; the CLI reads it from BLOBPOOL_TOKEN");
  }
  const std::string_view token =
      absl::StripAsciiWhitespace(authorization.substr(kBearerPrefix.size()));
  if (contains_token(tokens, token)) return {};
  if (!contains_token(read_only_tokens, token)) {
    return make_error(ErrorCode::unauthorized, "the bearer token is not valid");
  }
  if (is_write) return make_error(ErrorCode::unauthorized, "the bearer token is read-only");
  return {};
}

}  // namespace blobpool::server
