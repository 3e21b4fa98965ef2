#pragma once

#include <expected>
#include <string>

#include "base/errors.h"
#include "http/server.h"

namespace blobpool::s3 {

/// An S3 error reply.
struct ServiceError {
  ServiceError(int error_status, std::string error_code, std::string error_message)
      : status(error_status), code(std::move(error_code)), message(std::move(error_message)) {}
  /// Implicit, so that RETURN_IF_ERROR propagates a Result into a Reply. `not_found` is NoSuchKey.
  ServiceError(const Error& error);  // NOLINT(google-explicit-constructor)

  int status;
  std::string code;
  std::string message;
  /// With status 412, the name of the header that does not hold.
  std::string condition;
};

template <typename T = void>
using Reply = std::expected<T, ServiceError>;

template <typename... Arguments>
std::unexpected<ServiceError> make_service_error(int status, std::string code,
                                                 fmt::format_string<Arguments...> format,
                                                 Arguments&&... arguments) {
  return std::unexpected(ServiceError(status, std::move(code),
                                      fmt::format(format, std::forward<Arguments>(arguments)...)));
}

std::unexpected<ServiceError> make_no_such_bucket_error(std::string_view bucket);
std::unexpected<ServiceError> make_bucket_not_empty_error(std::string_view bucket);

http::ServerResponse make_error_response(const ServiceError& error);

}  // namespace blobpool::s3
