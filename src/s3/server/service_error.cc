#include "s3/server/service_error.h"

#include "s3/server/xml_reply.h"

namespace blobpool::s3 {
namespace {

std::pair<int, const char*> get_status_and_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::throttled:
    case ErrorCode::overloaded:
      return {503, "SlowDown"};
    case ErrorCode::storage_unavailable:
    case ErrorCode::not_mounted:
    case ErrorCode::unproven:
    case ErrorCode::outcome_unknown:
    // The store has refused the member, not the client, and a client does not retry a 403.
    case ErrorCode::access_denied:
      return {503, "ServiceUnavailable"};
    case ErrorCode::invalid_argument:
      return {400, "InvalidArgument"};
    case ErrorCode::unauthorized:
      return {403, "AccessDenied"};
    case ErrorCode::not_found:
      return {404, "NoSuchKey"};
    case ErrorCode::conflict:
      return {409, "ConditionalRequestConflict"};
    case ErrorCode::precondition_failed:
      return {412, "PreconditionFailed"};
    case ErrorCode::too_large:
      return {400, "EntityTooLarge"};
    case ErrorCode::invalid_range:
      return {416, "InvalidRange"};
    case ErrorCode::corrupt:
    case ErrorCode::unsupported:
    case ErrorCode::internal:
      break;
  }
  return {500, "InternalError"};
}

}  // namespace

ServiceError::ServiceError(const Error& error)
    : status(get_status_and_code(error.code).first),
      code(get_status_and_code(error.code).second),
      message(error.message) {}

std::unexpected<ServiceError> make_no_such_bucket_error(std::string_view bucket) {
  return make_service_error(404, "NoSuchBucket", "bucket={} does not exist", bucket);
}

std::unexpected<ServiceError> make_bucket_not_empty_error(std::string_view bucket) {
  return make_service_error(409, "BucketNotEmpty", "bucket={} is not empty", bucket);
}

http::ServerResponse make_error_response(const ServiceError& error) {
  XmlReply reply("Error", /*has_namespace=*/false);
  reply.get_root().add_text("Code", error.code).add_text("Message", error.message);
  if (!error.condition.empty()) reply.get_root().add_text("Condition", error.condition);
  http::ServerResponse response = reply.make_response();
  response.status = error.status;
  if (error.status == 503) response.headers.add("Retry-After", "1");
  return response;
}

}  // namespace blobpool::s3
