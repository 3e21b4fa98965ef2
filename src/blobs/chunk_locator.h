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
};

/// A source of deduplication candidates. A miss costs space, never correctness, so a failure or a
/// timeout is a miss.
class ChunkLocator {
 public:
  virtual ~ChunkLocator() = default;

  /// Returns one element per hash.
  virtual Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                                    TimePoint deadline) = 0;
};

}  // namespace blobpool
