#include "server/router.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <boost/json/serialize.hpp>

#include "api/error_mapping.h"
#include "http/fields.h"

namespace blobpool::server {
namespace {

using Variables = decltype(Router::Match::variables);

// Holds a transaction of kMaxOperationsPerCommit operations with names of usual length.
constexpr std::uint64_t kMaxDocumentSize = 16 * kMiB;
// An operation is an object with at most five values.
constexpr std::size_t kMaxJsonValueCount = 7 * kMaxOperationsPerCommit;

/// Returns an upper bound, without building a tree.
std::size_t count_json_values(std::string_view text) {
  std::size_t value_count = 1;
  bool is_in_string = false;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '\\') ++index;
    if (character == '"') is_in_string = !is_in_string;
    if (!is_in_string && (character == ',' || character == '[' || character == '{')) ++value_count;
  }
  return value_count;
}

std::optional<Variables> match_pattern(std::span<const std::string> pattern,
                                       std::span<const std::string> segments) {
  const bool has_wildcard = pattern.back().ends_with("...}");
  if (has_wildcard ? segments.size() < pattern.size() : segments.size() != pattern.size()) {
    return std::nullopt;
  }
  Variables variables;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    std::string_view name = pattern[index];
    if (!absl::ConsumePrefix(&name, "{")) {
      if (name != segments[index]) return std::nullopt;
    } else if (absl::ConsumeSuffix(&name, "...}")) {
      variables.emplace(name, absl::StrJoin(segments.subspan(index), "/"));
    } else {
      variables.emplace(absl::StripSuffix(name, "}"), segments[index]);
    }
  }
  return variables;
}

}  // namespace

std::string ApiRequest::get_parameter(std::string_view name) const {
  return std::string(target.find_parameter(name).value_or(""));
}

std::string ApiRequest::get_header(std::string_view name) const {
  return std::string(message.headers.find(name).value_or(""));
}

Result<bool> ApiRequest::get_flag(std::string_view name) const {
  const std::string_view value = target.find_parameter(name).value_or("false");
  // "?name=" is what a client's unset variable gives.
  const std::vector<std::string_view> pieces =
      absl::StrSplit(message.target, absl::ByAnyChar("?&"));
  const bool is_bare = value.empty() && std::ranges::contains(pieces, name);
  if (is_bare || value == "true" || value == "1") return true;
  if (value == "false" || value == "0") return false;
  return make_error(ErrorCode::invalid_argument, "{}={:?} is not true or false", name, value);
}

Result<std::uint64_t> ApiRequest::get_number(std::string_view name,
                                             std::uint64_t default_value) const {
  const std::optional<std::string_view> text = target.find_parameter(name);
  if (!text) return default_value;
  if (const auto number = http::parse_decimal(*text)) return *number;
  return make_error(ErrorCode::invalid_argument, "{}={:?} is not a non-negative integer", name,
                    *text);
}

Task<Result<std::shared_ptr<const PartReader>>> ApiRequest::open_part() const {
  return member.open_part(variables.at("table"), variables.at("part"),
                          {.min_position = get_parameter("min_position"),
                           .origin = get_parameter("origin"),
                           .snapshot = get_parameter("snapshot")});
}

Task<Result<Bytes>> ApiRequest::read_body(std::uint64_t max_size) const {
  if (message.content_length > max_size) {
    co_return make_error(ErrorCode::too_large, "content_length={} exceeds max_size={} bytes",
                         *message.content_length, max_size);
  }
  CO_ASSIGN_OR_RETURN(const ByteChain body, co_await read_all(*message.body, max_size));
  co_return body.flatten();
}

Task<Result<Bytes>> ApiRequest::read_json_text() const {
  message.expect_document();
  CO_ASSIGN_OR_RETURN(Bytes text, co_await read_body(kMaxDocumentSize));
  if (count_json_values(text.get_view()) <= kMaxJsonValueCount) co_return text;
  co_return make_error(ErrorCode::too_large,
                       "the body exceeds max_value_count={}, which covers max_operation_count={}",
                       kMaxJsonValueCount, kMaxOperationsPerCommit);
}

void Router::add_route(Route route) {
  std::vector<std::string> segments = absl::StrSplit(route.pattern.substr(1), '/');
  entries_.push_back({std::move(route), std::move(segments)});
}

Router::Match Router::find_route(std::string_view method, const http::Target& target) const {
  Match match;
  for (const auto& [route, pattern_segments] : entries_) {
    std::optional<Variables> variables = match_pattern(pattern_segments, target.segments);
    if (!variables) continue;
    if (route.method == (method == "HEAD" ? "GET" : method)) return {&route, *std::move(variables)};
    match.allowed_methods.push_back(route.method);
  }
  return match;
}

http::ServerResponse make_response(std::string content_type, Bytes body, int status) {
  return {
      .status = status,
      .headers = {{"Content-Type", std::move(content_type)}, {"X-Content-Type-Options", "nosniff"}},
      .body = {.bytes = std::move(body)}};
}

http::ServerResponse make_json_response(const json::value& document, int status) {
  return make_response("application/json", Bytes(json::serialize(document) + '\n'), status);
}

http::ServerResponse make_commit_response(const CommitResult& commit, int status,
                                          json::object document) {
  document["position"] = commit.position;
  http::ServerResponse response = status == 204 ? http::ServerResponse{.status = status}
                                                : make_json_response(std::move(document), status);
  response.headers.add(api::kPositionHeader, commit.position);
  return response;
}

http::ServerResponse make_error_response(const Error& error) {
  const Error public_error = api::to_public_error(error);
  http::ServerResponse response =
      make_json_response(api::encode_error(public_error), api::get_http_status(public_error.code));
  if (public_error.is_transient()) response.headers.add("Retry-After", "1");
  if (error.code == ErrorCode::unauthorized) response.headers.add("WWW-Authenticate", "Bearer");
  return response;
}

}  // namespace blobpool::server
