#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <string_view>

#include "base/hashing.h"
#include "format/log.h"

namespace blobpool {

/// Extends `checksum` with the fields that distinguish one request from another.
inline std::uint64_t compute_request_checksum(std::initializer_list<std::string_view> fields,
                                              std::uint64_t checksum = 0) {
  for (const std::string_view field : fields) checksum = compute_checksum(field, checksum);
  return checksum;
}

/// Returns nullopt for an empty key.
inline std::optional<IdempotencyRecord> make_idempotency_record(std::string_view key,
                                                                std::uint64_t request_checksum) {
  if (key.empty()) return std::nullopt;
  const Hash hash = compute_hash(key);
  return IdempotencyRecord{boost::endian::load_big_u64(hash.bytes.data()),
                           boost::endian::load_big_u64(&hash.bytes[sizeof(std::uint64_t)]),
                           request_checksum};
}

}  // namespace blobpool
