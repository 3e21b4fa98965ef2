#pragma once

#include <memory>
#include <vector>

#include "blobpool/maintenance.h"
#include "blobs/deduplication/chunk_locator.h"
#include "gc/collector_options.h"
#include "pool/pool.h"

namespace blobpool {

/// Reclaims what no ref reaches. It needs no mounted namespace.
class Collector : public Maintenance {
 public:
  /// Starts its background tasks on the pool's runtime.
  static std::unique_ptr<Collector> create(Pool& pool, CollectorOptions options);

  // The remaining methods are for the runtime's executor only.

  [[nodiscard]] virtual bool is_leader() const = 0;
  /// Looks chunks up in the published pool index.
  virtual ChunkLocator& get_chunk_locator() = 0;
  /// Waits for an index of a generation after `generation` in which the dead space of the
  /// referenced blobs exceeds the limit, and returns its generation.
  virtual Task<Generation> wait_for_dead_space(Generation generation) = 0;
  /// Returns, in sorted order, the blobs whose repacking brings the dead space below the limit.
  virtual Task<Result<std::vector<BlobKey>>> select_sparse_blobs() = 0;
  /// Stops competing for the collector's lease, and hands it over if this process holds it.
  virtual Task<> resign(TimePoint deadline) = 0;
};

}  // namespace blobpool
