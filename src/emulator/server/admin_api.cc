#include "emulator/server/admin_api.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cstring>

#include "base/hashing.h"
#include "emulator/server/fault_rule_parser.h"
#include "http/fields.h"

namespace blobpool::emulator {
namespace {

namespace json = boost::json;

// About 30 million placeholders.
constexpr std::uint64_t kMaxBodySize = kGiB;

json::object encode_counts(const RequestCounts& counts) {
  json::object requests;
  for (std::size_t index = 0; index < kRequestKindNames.size(); ++index) {
    requests[kRequestKindNames.at(index)] = counts.requests.at(index);
  }
  return {{"requests", std::move(requests)},
          {"bytes_received", counts.bytes_received},
          {"bytes_sent", counts.bytes_sent},
          {"fault_count", counts.fault_count},
          {"cost_usd", counts.get_cost_usd()}};
}

json::object get_statistics(const EmulatorState& state, std::string_view key_prefix,
                            std::size_t connection_count) {
  const RequestReport report = state.statistics.get_report(key_prefix);
  const BucketUsage usage = state.storage.get_usage(key_prefix);
  json::object document = encode_counts(report.total);
  document["object_count"] = usage.object_count;
  document["stored_bytes"] = usage.stored_bytes;
  document["connection_count"] = connection_count;
  const RefusalCounts refusals = state.faults.get_refusal_counts();
  document["conflict_count"] = refusals.conflict_count;
  document["slow_down_count"] = refusals.slow_down_count;
  json::object& by_access_key = document["by_access_key"].emplace_object();
  for (const auto& [access_key, counts] : report.by_access_key)
    by_access_key[access_key] = encode_counts(counts);
  return document;
}

Result<json::object> parse_document(const Bytes& body) {
  boost::system::error_code error;
  const json::value value = json::parse(body.get_view(), error);
  if (!value.is_object())
    return make_error(ErrorCode::invalid_argument, "the body is not a JSON object");
  return value.as_object();
}

Result<json::object> add_fault(EmulatorState& state, const Bytes& body) {
  ASSIGN_OR_RETURN(FaultRule rule, parse_document(body).and_then(parse_fault_rule));
  return json::object{{"id", state.faults.add_rule(std::move(rule), state.timer.get_time())}};
}

Result<json::object> serve_fault(EmulatorState& state, std::string_view method,
                                 std::string_view id_text) {
  const FaultId id = http::parse_decimal(id_text).value_or(0);
  if (method == "DELETE") state.faults.remove_rule(id);
  const std::optional<std::uint64_t> count = state.faults.get_affected_count(id);
  if (!count) return make_error(ErrorCode::not_found, "no rule has id={}", id_text);
  return json::object{{"id", id}, {"affected_count", *count}};
}

Result<json::object> set_latency(EmulatorState& state, const Bytes& body) {
  ASSIGN_OR_RETURN(json::object document, parse_document(body));
  for (const auto& [name, profile] : LatencyProfile::make_named_profiles()) {
    if (document["profile"] != name.c_str()) continue;
    state.faults.set_latency(profile);
    return json::object();
  }
  return make_error(ErrorCode::invalid_argument, "profile must be none, s3 or s3-strict");
}

Result<json::object> add_placeholders(EmulatorState& state, const http::Target& target,
                                      const Bytes& body) {
  static_assert(sizeof(Placeholder) == 36 && std::endian::native == std::endian::little);
  if (body.empty() || body.size() % sizeof(Placeholder) != 0 ||
      state.storage.get_directory() != nullptr) {
    return make_error(ErrorCode::invalid_argument,
                      "placeholders need memory storage, and a body of {}-byte records",
                      sizeof(Placeholder));
  }
  const auto bucket =
      state.storage.find_bucket(std::string(target.find_parameter("bucket").value_or("")));
  if (!bucket) return make_error(ErrorCode::not_found, "{}", bucket.error().message);
  std::vector<Placeholder> placeholders(body.size() / sizeof(Placeholder));
  std::memcpy(placeholders.data(), body.data(), body.size());
  RETURN_IF_ERROR((*bucket)->add_placeholders(
      std::string(target.find_parameter("directory").value_or("")), std::move(placeholders)));
  return json::object();
}

Task<Result<json::object>> route_request(EmulatorState& state, const http::ServerRequest& request,
                                         std::size_t connection_count) {
  if (!request.is_from_loopback &&
      !are_secrets_equal(request.headers.find("Authorization").value_or(""),
                         "Bearer " + state.options.secret_key)) {
    co_return make_error(
        ErrorCode::unauthorized,
        "a control request from another host needs the secret key as a bearer token");
  }
  CO_ASSIGN_OR_RETURN(const http::Target target, http::parse_target(request.target));
  CO_ASSIGN_OR_RETURN(const ByteChain body, co_await read_all(*request.body, kMaxBodySize));
  const std::string route =
      fmt::format("{} {}", request.method, target.path.substr(kAdminPathPrefix.size()));
  if (route == "GET stats")
    co_return get_statistics(state, target.find_parameter("key_prefix").value_or(""),
                             connection_count);
  if (route == "POST faults") co_return add_fault(state, body.flatten());
  if (route == "POST latency") co_return set_latency(state, body.flatten());
  if (route == "POST placeholders") co_return add_placeholders(state, target, body.flatten());
  if (route.starts_with("GET faults/") || route.starts_with("DELETE faults/")) {
    co_return serve_fault(state, request.method, target.segments.back());
  }
  if (route != "DELETE faults")
    co_return make_error(ErrorCode::not_found, "no route matches {} {}", request.method,
                         target.path);
  state.faults.remove_all_rules();
  co_return json::object();
}

}  // namespace

Task<http::ServerResponse> serve_admin_request(EmulatorState& state,
                                               const http::ServerRequest& request,
                                               std::size_t connection_count) {
  Result<json::object> document = co_await route_request(state, request, connection_count);
  http::ServerResponse response{.headers = {{"Content-Type", "application/json"}}};
  if (!document) {
    const Error error = document.error();
    response.status = error.code == ErrorCode::unauthorized ? 401 : s3::ServiceError(error).status;
    document = json::object{
        {"error", {{"code", get_error_code_name(error.code)}, {"message", error.message}}}};
  }
  response.body.bytes = Bytes(json::serialize(*document) + '\n');
  co_return response;
}

}  // namespace blobpool::emulator
