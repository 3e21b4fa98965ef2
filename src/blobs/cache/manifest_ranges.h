#pragma once

#include <vector>

#include "blobpool/bytes.h"
#include "format/manifest_id.h"

namespace blobpool {

/// A range of one blob, with manifests and the small files that precede each.
struct ManifestRange {
  ByteRange range;
  std::vector<ManifestId> ids;
};

/// Returns ranges that together have each of the sorted `ids` once.
std::vector<ManifestRange> coalesce_manifests(const std::vector<ManifestId>& ids);

}  // namespace blobpool
