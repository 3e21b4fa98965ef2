#pragma once

#include <span>

#include "s3/server/backend.h"

// The boundaries of a multipart object's parts, for a GET or HEAD with partNumber.

namespace blobpool::s3 {

/// The stored field: runs of equal parts, as in "5242880x3,17x1". It is never sent.
inline constexpr std::string_view kPartSizesField = "part-sizes";

/// Stores the sizes of `parts`, unless they are too irregular to fit in 1 KiB.
void add_part_layout(std::span<const OpenObject> parts, Metadata& metadata);

/// Empty if the object has no stored layout. It then consists of one part.
std::vector<ByteRange> get_part_ranges(const Metadata& metadata);

}  // namespace blobpool::s3
