#pragma once

#include <string_view>

namespace blobpool {

/// The only file of a part that is an object of the gateway, or a file of a mount.
inline constexpr std::string_view kObjectPath = "object";
/// The field of such a part's attributes in which a mount keeps a copy of a small file, in base 64.
inline constexpr std::string_view kInlineContentField = "Blobpool-Content";

}  // namespace blobpool
