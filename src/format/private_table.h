#pragma once

#include <string_view>

namespace blobpool {

/// A mount keeps what belongs to no table, such as a file in its root, in the member's *private
/// table*. That is named by this prefix and the member, and is never handed over.
inline constexpr std::string_view kPrivateTablePrefix = ".mount.";

/// Has a mount's spilled bytes of uncommitted files. It is the private table of the empty name,
/// which no member has. It is never followed, because only that mount drops its refs.
inline constexpr std::string_view kSpillTable = kPrivateTablePrefix;

}  // namespace blobpool
