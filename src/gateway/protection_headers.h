#pragma once

#include <string>

#include "http/message.h"
#include "s3/server/service_error.h"

namespace blobpool::gateway {

/// What the member requests from its store. The fields are empty if it requests nothing.
struct PoolEncryption {
  std::string algorithm;
  std::string kms_key_id;
};

/// Fails with NotImplemented if a write asks for an ACL or an encryption that it would not get.
s3::Reply<> check_protection_headers(const http::Headers& headers,
                                     const PoolEncryption& encryption);

}  // namespace blobpool::gateway
