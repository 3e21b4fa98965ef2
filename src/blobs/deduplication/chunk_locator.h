#pragma once

#include <optional>
#include <vector>

#include "blobpool/task.h"
#include "blobpool/time.h"
#include "format/manifest.h"

namespace blobpool {

/// A chunk whose blob's PUT is confirmed, and which a committed ref named in generation `evidence`.
struct StoredChunk {
  ChunkLocation location;
  Generation evidence = 0;
  /// Nonzero if the hash is a part's content hash. `location` is then that of its manifest, and
  /// `evidence` covers every blob of the part.
  std::uint32_t manifest_length = 0;
  std::uint64_t manifest_checksum = 0;
};

/// A source of deduplication candidates. A miss costs space, never correctness, so a failure or a
/// timeout is a miss.
class ChunkLocator {
 public:
  virtual ~ChunkLocator() = default;

  /// Returns one element per hash.
  virtual Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                                    TimePoint deadline) = 0;
  /// True if the blob is known to have damaged content. No locator's candidate in it is reused.
  [[nodiscard]] virtual bool is_damaged(const BlobKey& /*blob*/) const { return false; }
};

}  // namespace blobpool
