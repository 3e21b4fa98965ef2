#pragma once

#include <set>

#include "blobpool/part_feed.h"

namespace blobpool {

/// Returns the paths that have the same chunks in both parts, whose handles must be from one
/// member's feed. Reads only the manifests.
Task<Result<std::set<std::string>>> list_equal_files(std::shared_ptr<PartHandle> left,
                                                     std::shared_ptr<PartHandle> right);

}  // namespace blobpool
