#include "s3/server/request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <utf8_validity.h>

#include "base/clock.h"
#include "http/fields.h"
#include "http/message_reader.h"

namespace blobpool::s3 {
namespace {

// Holds 1,000 keys of 1,024 escaped bytes, or 10,000 parts with their checksums.
constexpr std::uint64_t kMaxDocumentSize = 8 * kMiB;
// A part with every checksum has 16 tags.
constexpr std::ptrdiff_t kMaxTagCount = 250'000;
constexpr std::size_t kMaxDeleteCount = 1000;

std::unexpected<ServiceError> make_unsupported_error(std::string_view feature) {
  return make_service_error(501, "NotImplemented", "{} is not supported", feature);
}

// Amazon S3 answers 501 to these forms of a condition.
Reply<WriteCondition> parse_condition(Action action, const http::Headers& headers) {
  const std::optional<std::string> if_match(headers.find("If-Match"));
  if (action == Action::delete_object) {
    if (headers.find("x-amz-if-match-size") || headers.find("x-amz-if-match-last-modified-time")) {
      return make_unsupported_error("a condition on size or time");
    }
    return WriteCondition{if_match};
  }
  if (!is_object_commit(action)) return WriteCondition{};
  const std::optional<std::string_view> if_none_match = headers.find("If-None-Match");
  if (if_match && if_none_match) return make_unsupported_error("If-Match with If-None-Match");
  if (if_match == "*") return make_unsupported_error("If-Match: * on a write");
  if (if_none_match.value_or("*") != "*")
    return make_unsupported_error("If-None-Match: ETAG on a write");
  return WriteCondition{if_match, if_none_match.has_value()};
}

// A client that asks for one of these relies on it, so it must not be ignored.
Reply<> refuse_unsupported_protection(const http::Headers& headers) {
  if (headers.find("x-amz-write-offset-bytes")) return make_unsupported_error("an append");
  if (headers.find("x-amz-rename-source")) return make_unsupported_error("RenameObject");
  if (headers.find("x-amz-server-side-encryption-customer-algorithm") ||
      headers.find("x-amz-copy-source-server-side-encryption-customer-algorithm")) {
    return make_unsupported_error("encryption with a customer's key");
  }
  if (headers.find("x-amz-object-lock-mode") ||
      headers.find("x-amz-object-lock-retain-until-date") ||
      headers.find("x-amz-object-lock-legal-hold") == "ON" ||
      absl::EqualsIgnoreCase(headers.find("x-amz-bucket-object-lock-enabled").value_or(""),
                             "true")) {
    return make_unsupported_error("Object Lock");
  }
  return {};
}

Reply<> check_version(std::string_view version_id) {
  if (version_id.empty() || version_id == "null") return {};
  return make_error(ErrorCode::invalid_argument, "version_id={}: objects have no versions",
                    version_id);
}

Reply<> parse_deletes(Request& request) {
  ASSIGN_OR_RETURN(const pugi::xml_document document, request.parse_document("Delete"));
  request.is_quiet_delete = document.document_element().child("Quiet").text().as_bool();
  for (const pugi::xml_node object : document.document_element().children("Object")) {
    RETURN_IF_ERROR(check_version(object.child_value("VersionId")));
    if (!object.child("Size").empty() || !object.child("LastModifiedTime").empty()) {
      return make_unsupported_error("a condition on size or time");
    }
    KeyDelete& entry = request.deletes.emplace_back(object.child_value("Key"));
    if (!object.child("ETag").empty()) entry.condition.if_match = object.child_value("ETag");
  }
  if (request.deletes.empty() || request.deletes.size() > kMaxDeleteCount) {
    return make_service_error(400, "MalformedXML", "key_count={} is not between 1 and {}",
                              request.deletes.size(), kMaxDeleteCount);
  }
  return {};
}

// Presigners move x-amz-* headers to the query, which the signature covers.
Reply<> add_query_headers(const http::Target& target, http::Headers& headers) {
  for (const auto& [name, value] : target.parameters) {
    if (!absl::StartsWithIgnoreCase(name, "x-amz-")) continue;
    // The JavaScript SDK presigns the CRC of an empty body, because it does not have the real one.
    if (name == "x-amz-checksum-crc32" && value == "AAAAAA==" &&
        target.find_parameter("x-amz-sdk-checksum-algorithm")) {
      continue;
    }
    if (!std::ranges::all_of(name, absl::ascii_isgraph) || name.contains(':') ||
        std::ranges::any_of(value, absl::ascii_iscntrl)) {
      return make_error(ErrorCode::invalid_argument, "parameter={:?} is not a valid header field",
                        name);
    }
    if (headers.find(name).value_or(value) != value) {
      return make_error(ErrorCode::invalid_argument, "{} has two different values", name);
    }
    headers.set(name, value);
    if (headers.get_fields().size() > http::kMaxHeaderFieldCount) {
      return make_error(ErrorCode::invalid_argument, "the query exceeds max_field_count={}",
                        http::kMaxHeaderFieldCount);
    }
  }
  return {};
}

Reply<Request> parse_header(const http::ServerRequest& http_request,
                            const SecretLookup& find_secret) {
  Request request{.headers = http_request.headers};
  ASSIGN_OR_RETURN(request.target, http::parse_target(http_request.target));
  ASSIGN_OR_RETURN(
      const Authentication authentication,
      authenticate_request(http_request, request.target, find_secret, get_system_wall_time()));
  request.access_key = authentication.access_key;
  RETURN_IF_ERROR(add_query_headers(request.target, request.headers));
  ASSIGN_OR_RETURN(request.name, parse_object_name(request.target.path));
  ASSIGN_OR_RETURN(request.action,
                   find_action(http_request.method, request.headers, request.target, request.name));
  RETURN_IF_ERROR(check_version(request.get_parameter("versionId")));
  RETURN_IF_ERROR(refuse_unsupported_protection(request.headers));
  ASSIGN_OR_RETURN(request.condition, parse_condition(request.action, request.headers));
  ASSIGN_OR_RETURN(request.payload, Payload::open(http_request, request.headers, authentication,
                                                  request.action != Action::complete_upload));
  return request;
}

}  // namespace

Reply<std::uint64_t> Request::parse_count(std::string_view parameter, std::uint64_t default_value,
                                          std::uint64_t limit) const {
  const std::optional<std::string_view> text = target.find_parameter(parameter);
  if (!text) return default_value;
  if (const auto count = http::parse_decimal(*text)) return std::min(*count, limit);
  return make_error(ErrorCode::invalid_argument, "{}={} is not a non-negative integer", parameter,
                    *text);
}

Reply<std::uint32_t> Request::parse_part_number() const {
  ASSIGN_OR_RETURN(const std::uint64_t number, parse_count("partNumber", 0, UINT32_MAX));
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return make_error(ErrorCode::invalid_argument, "partNumber={} is not between 1 and {}", number,
                    kMaxPartNumber);
}

Reply<pugi::xml_document> Request::parse_document(std::string_view root_name) const {
  if (std::ranges::count(document.get_view(), '<') > kMaxTagCount) {
    return make_service_error(400, "MalformedXML", "the body exceeds max_tag_count={}",
                              kMaxTagCount);
  }
  pugi::xml_document parsed;
  // A key may consist of white space, and may contain a carriage return.
  constexpr unsigned kOptions =
      pugi::parse_cdata | pugi::parse_escapes | pugi::parse_ws_pcdata_single;
  if (!parsed.load_buffer(document.data(), document.size(), kOptions) ||
      parsed.document_element().name() != root_name) {
    return make_service_error(400, "MalformedXML", "the body is not a {} document", root_name);
  }
  return parsed;
}

Task<Reply<Request>> parse_request(const http::ServerRequest& http_request,
                                   const SecretLookup& find_secret) {
  CO_ASSIGN_OR_RETURN(Request request, parse_header(http_request, find_secret));
  if (has_content_payload(request.action)) co_return request;

  http_request.expect_document();
  const Result<ByteChain> body = co_await read_all(*request.payload, kMaxDocumentSize);
  if (!body) co_return std::unexpected(request.payload->get_failure().value_or(body.error()));
  request.document = body->flatten();
  if (request.action == Action::delete_object)
    request.deletes = {{request.name.key, request.condition}};
  if (request.action == Action::delete_objects) {
    CO_RETURN_IF_ERROR(parse_deletes(request));
    http_request.body->release_memory();
  }
  co_return request;
}

Reply<ObjectName> parse_object_name(std::string_view path) {
  if (!utf8_range::IsStructurallyValid(path) || path.contains('\0')) {
    return make_service_error(400, "InvalidURI", "the path is not UTF-8, or contains NUL");
  }
  const std::pair<std::string, std::string> components =
      absl::StrSplit(absl::StripPrefix(path, "/"), absl::MaxSplits('/', 1));
  if (components.second.size() > kMaxKeySize) {
    return make_service_error(400, "KeyTooLongError", "key_size={} exceeds {} bytes",
                              components.second.size(), kMaxKeySize);
  }
  return ObjectName{components.first, components.second};
}

}  // namespace blobpool::s3
