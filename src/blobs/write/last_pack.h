#pragma once

#include "blobs/write/pack.h"

// Builds the pack that ends with a part's manifest. Any thread may call these functions.

namespace blobpool {

struct LastPack {
  Pack pack;
  /// A chunk in `pack` has a default-constructed blob key.
  Manifest manifest;
  /// Zero until append_manifest().
  std::uint32_t manifest_length = 0;

  [[nodiscard]] std::uint32_t get_data_size() const { return pack.get_size() - manifest_length; }
  void append_manifest();
  /// Completes the locations in `manifest`, given that of a pack of `pack_size` bytes.
  ManifestId resolve_locations(const ChunkLocation& pack_location, std::uint32_t pack_size);
};

/// Makes one chunk of each file that is not empty, and appends the manifest. Fails if the paths
/// conflict.
Result<LastPack> pack_whole_part(std::span<const BufferedFile> files);

/// A part must be exportable to a file system, so no path may be a directory of another. `files` is
/// an ordered map with the earlier paths as keys.
Status check_path_is_free(const auto& files, std::string_view path) {
  const auto make_directory_error = [](std::string_view parent, std::string_view child) {
    return make_error(ErrorCode::invalid_argument,
                      "path={:?} is both a file and a directory of {:?}", parent, child);
  };
  if (files.contains(path)) {
    return make_error(ErrorCode::invalid_argument, "duplicate path={:?}", path);
  }
  const std::string prefix = std::string(path) + '/';
  const auto child = files.lower_bound(prefix);
  if (child != files.end() && child->first.starts_with(prefix)) {
    return make_directory_error(path, child->first);
  }
  for (auto end = path.find('/'); end != std::string_view::npos; end = path.find('/', end + 1)) {
    if (files.contains(path.substr(0, end))) return make_directory_error(path.substr(0, end), path);
  }
  return {};
}

}  // namespace blobpool
