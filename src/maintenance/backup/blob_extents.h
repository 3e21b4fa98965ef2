#pragma once

#include "gc/index/sorter.h"
#include "gc/round/head_set.h"

// A large blob's key does not verify it without its chunk boundaries, so a backup takes the
// checksums from the manifests.

namespace blobpool::gc {

/// Adjacent bytes of a blob that one manifest uses.
struct BlobExtent {
  BlobKey blob;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t crc32c = 0;
  std::uint32_t manifest_count = 1;

  [[nodiscard]] const ContentKey& get_shard_key() const { return blob; }
  /// The longest extent at an offset sorts first.
  [[nodiscard]] auto get_identity() const { return std::tuple(blob, offset, ~size, crc32c); }
  void add_change(const BlobExtent& other) { manifest_count += other.manifest_count; }
};

/// Reads `manifests`, and adds the extents of their chunks and of themselves.
Task<Status> collect_extents(Job& job, const HeadSet& heads,
                             std::span<const ManifestRecord> manifests,
                             Sorter<BlobExtent>& extents);

/// `cause` is the error of a read of the blob, for which is_damage_error() holds.
std::unexpected<Error> make_damage_error(const BlobKey& blob, const Error& cause);

/// Sorted extents of one blob.
struct BlobExtents {
  const BlobRecord& blob;
  std::span<const BlobExtent> extents;

  /// Returns the CRC-32C of the whole blob, if adjacent extents cover it.
  [[nodiscard]] std::optional<std::uint32_t> combine_checksums() const;
  /// True if no live manifest uses a byte outside the extents.
  [[nodiscard]] bool is_complete() const;
  /// Fails with `corrupt` unless `content` has the blob's size and the extents' checksums.
  [[nodiscard]] Status verify_content(std::string_view content) const;
};

}  // namespace blobpool::gc
