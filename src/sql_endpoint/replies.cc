#include "sql_endpoint/replies.h"

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "http/fields.h"
#include "sql_endpoint/sql_request.h"

namespace blobpool::sql_endpoint {
namespace {

constexpr std::string_view kCodeHeader = "X-ClickHouse-Exception-Code";
// Distinguishes a member's errors from ClickHouse's.
constexpr std::string_view kServerName = "blobpool";

struct ErrorClass {
  std::string_view name;
  int status = 0;
  std::uint64_t exception_code = 0;
  std::string_view exception_name;
};
// Libraries repeat a request after 503, but not after 502.
constexpr ErrorClass kTransient{"transient", 503, 279, "ALL_CONNECTION_TRIES_FAILED"};
constexpr ErrorClass kOutcomeUnknown{"outcome-unknown", 502, 319, "UNKNOWN_STATUS_OF_INSERT"};
constexpr ErrorClass kPermanent{"permanent", 400, 344, "SUPPORT_IS_DISABLED"};
constexpr ErrorClass kUnauthorized{"permanent", 403, 516, "AUTHENTICATION_FAILED"};

// UNKNOWN_IDENTIFIER, UNKNOWN_TABLE and UNKNOWN_DATABASE.
constexpr auto kUnknownNameCodes = std::to_array<std::uint64_t>({47, 60, 81});
// Reads and writes of files, timeouts, limits on concurrency and memory, and cancellations.
constexpr auto kInterruptionCodes = std::to_array<std::uint64_t>(
    {33, 74, 75, 76, 94, 95, 159, 202, 209, 210, 236, 241, 252, 341, 394, 473});

}  // namespace

http::ServerResponse make_error_reply(const Error& error) {
  const ErrorClass& transient =
      error.code == ErrorCode::outcome_unknown ? kOutcomeUnknown : kTransient;
  const ErrorClass& permanent = error.code == ErrorCode::unauthorized ? kUnauthorized : kPermanent;
  const ErrorClass& error_class = error.is_transient() ? transient : permanent;
  return {.status = error_class.status,
          .headers = {{"Content-Type", "text/plain; charset=UTF-8"},
                      {"Server", std::string(kServerName)},
                      {std::string(kCodeHeader), fmt::to_string(error_class.exception_code)},
                      {std::string(kErrorClassHeader), std::string(error_class.name)}},
          .body = {Bytes(fmt::format("Code: {}. DB::Exception: blobpool: {}. ({})\n",
                                     error_class.exception_code, error.message,
                                     error_class.exception_name))}};
}

Status check_member_reply(const http::ClientResponse& reply) {
  if (reply.headers.find("Server") != kServerName) return {};
  const auto has_class = [&](const ErrorClass& error_class) {
    return reply.headers.find(kErrorClassHeader) == error_class.name;
  };
  if (has_class(kTransient))
    return make_error(ErrorCode::not_mounted, "the selected server has become unavailable");
  if (has_class(kOutcomeUnknown))
    return make_error(ErrorCode::outcome_unknown,
                      "the selected server's ClickHouse has not answered");
  return {};
}

http::ServerResponse make_relayed_reply(http::ClientResponse reply) {
  return {.status = reply.status,
          .headers = copy_end_to_end_headers(reply.headers),
          .body = {.stream = std::move(reply.stream),
                   .length = reply.headers.find("Content-Length").and_then(http::parse_decimal)}};
}

std::uint64_t get_exception_code(const http::Headers& headers) {
  return headers.find(kCodeHeader).and_then(http::parse_decimal).value_or(0);
}

bool is_unknown_name_error(std::uint64_t exception_code) {
  return std::ranges::contains(kUnknownNameCodes, exception_code);
}

bool is_interruption(std::uint64_t exception_code) {
  return std::ranges::contains(kInterruptionCodes, exception_code);
}

std::string_view classify_exception(std::uint64_t exception_code, bool is_write,
                                    bool is_server_ready) {
  if (is_server_ready && !is_interruption(exception_code)) return kPermanent.name;
  return is_write ? kOutcomeUnknown.name : kTransient.name;
}

}  // namespace blobpool::sql_endpoint
