#include "gateway/protection_headers.h"

#include <absl/strings/ascii.h>

namespace blobpool::gateway {
namespace {

bool is_header_honoured(std::string_view name, std::string_view value,
                        const PoolEncryption& encryption) {
  if (value.empty()) return true;
  // Buckets and objects have one owner, so these grant nobody else access.
  if (name == "x-amz-acl")
    return value == "private" || value == "bucket-owner-full-control" ||
           value == "bucket-owner-read";
  if (name == "x-amz-server-side-encryption") return value == encryption.algorithm;
  if (name == "x-amz-server-side-encryption-aws-kms-key-id") return value == encryption.kms_key_id;
  return name != "x-amz-server-side-encryption-context" && !name.starts_with("x-amz-grant-");
}

}  // namespace

s3::Reply<> check_protection_headers(const http::Headers& headers,
                                     const PoolEncryption& encryption) {
  for (const auto& [name, value] : headers.get_fields()) {
    if (!is_header_honoured(absl::AsciiStrToLower(name), value, encryption)) {
      return s3::make_service_error(
          501, "NotImplemented",
          "{}={:?} is not supported: every object is private, and has the pool's encryption", name,
          value);
    }
  }
  return {};
}

}  // namespace blobpool::gateway
