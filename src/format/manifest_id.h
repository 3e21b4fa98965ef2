#pragma once

#include <cstdint>

#include "format/keys.h"

namespace blobpool {

/// Locates a manifest inside a blob. (blob, offset) is its identity.
struct ManifestId {
  BlobKey blob;
  std::uint32_t offset = 0;
  std::uint32_t length = 0;
  std::uint32_t blob_size = 0;
  /// compute_checksum() of the manifest's `length` bytes.
  std::uint64_t checksum = 0;

  friend auto operator<=>(const ManifestId&, const ManifestId&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const ManifestId& id) {
    return State::combine(std::move(state), id.blob, id.offset);
  }
};

}  // namespace blobpool
