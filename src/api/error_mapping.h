#pragma once

#include <boost/json/value.hpp>
#include <string_view>

#include "blobpool/result.h"

namespace blobpool::api {

/// Returns the error as callers of the HTTP API see it: a store that throttles or refuses the
/// member is `storage_unavailable` to them.
Error to_public_error(Error error);

int get_http_status(ErrorCode code);

/// Returns {"error": {"code", "message", "transient"}}.
boost::json::value encode_error(const Error& error);

/// The inverse of encode_error(). A reply of another shape, as from a proxy, is classified by its
/// status.
Error decode_error(int status, std::string_view body);

}  // namespace blobpool::api
