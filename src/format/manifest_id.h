#pragma once

#include <cstdint>
#include <tuple>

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
  /// If the manifest names no other blob, the bytes of `blob` that it and its chunks occupy. The
  /// collector then need not read it. Zero otherwise, and in a ref of format version 1.
  std::uint32_t self_contained_size = 0;

  /// Omits `self_contained_size`, which two ids of one manifest need not both have.
  [[nodiscard]] auto get_sort_key() const {
    return std::tie(blob, offset, length, blob_size, checksum);
  }
  friend auto operator<=>(const ManifestId& left, const ManifestId& right) {
    return left.get_sort_key() <=> right.get_sort_key();
  }
  friend bool operator==(const ManifestId& left, const ManifestId& right) {
    return left.get_sort_key() == right.get_sort_key();
  }
  template <typename State>
  friend State AbslHashValue(State state, const ManifestId& id) {
    return State::combine(std::move(state), id.blob, id.offset);
  }
};

}  // namespace blobpool
