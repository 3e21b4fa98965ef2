#include "api/error_mapping.h"

#include <utf8_validity.h>

#include <utility>

#include "api/documents.h"

namespace blobpool::api {
namespace {

struct ErrorFields {
  std::string code;
  std::string message;
  bool transient = false;
};
BOOST_DESCRIBE_STRUCT(ErrorFields, (), (code, message, transient))

struct ErrorDocument {
  ErrorFields error;
};
BOOST_DESCRIBE_STRUCT(ErrorDocument, (), (error))

/// JSON is UTF-8, but a message can quote a name that is not.
std::string escape_invalid_utf8(const std::string& text) {
  return utf8_range::IsStructurallyValid(text) ? text : fmt::format("{:?}", text);
}

ErrorCode classify_status(int status) {
  if (status == 401 || status == 403) return ErrorCode::unauthorized;
  if (status == 413 || status == 431) return ErrorCode::too_large;
  if (status == 400) return ErrorCode::invalid_argument;
  if (status == 429 || status == 503) return ErrorCode::overloaded;
  if (status == 502 || status == 504) return ErrorCode::outcome_unknown;
  return ErrorCode::internal;
}

}  // namespace

Error to_public_error(Error error) {
  if (error.code == ErrorCode::throttled || error.code == ErrorCode::access_denied) {
    error.code = ErrorCode::storage_unavailable;
  }
  return error;
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return 400;
    case ErrorCode::unauthorized:
      return 401;
    case ErrorCode::not_found:
      return 404;
    case ErrorCode::conflict:
      return 409;
    case ErrorCode::precondition_failed:
      return 412;
    case ErrorCode::too_large:
      return 413;
    case ErrorCode::invalid_range:
      return 416;
    default:
      return Error{code}.is_transient() ? 503 : 500;
  }
}

json::value encode_error(const Error& error) {
  return json::value_from(ErrorDocument{{.code = std::string(get_error_code_name(error.code)),
                                         .message = escape_invalid_utf8(error.message),
                                         .transient = error.is_transient()}});
}

Error decode_error(int status, std::string_view body) {
  const Result<ErrorDocument> document = parse_document<ErrorDocument>(body);
  if (!document) {
    constexpr std::size_t kMaxQuotedSize = 200;
    return {classify_status(status), fmt::format("the server answered status={} body={:?}", status,
                                                 body.substr(0, kMaxQuotedSize))};
  }
  for (int index = 0; index <= std::to_underlying(ErrorCode::internal); ++index) {
    const auto code = static_cast<ErrorCode>(index);
    if (get_error_code_name(code) == document->error.code) return {code, document->error.message};
  }
  return {classify_status(status), document->error.message};
}

}  // namespace blobpool::api
