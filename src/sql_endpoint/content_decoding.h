#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace blobpool::sql_endpoint {

/// Returns up to `max_size` bytes of the content whose encoded form starts with `encoded`, and
/// fewer if that is truncated or malformed. Returns nullopt for an unknown Content-Encoding.
std::optional<std::string> decode_prefix(std::string_view encoding, std::string_view encoded,
                                         std::size_t max_size);

}  // namespace blobpool::sql_endpoint
