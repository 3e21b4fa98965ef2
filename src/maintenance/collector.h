#pragma once

#include <memory>
#include <vector>

#include "blobpool/maintenance.h"
#include "blobs/deduplication/chunk_locator.h"
#include "gc/collector_options.h"
#include "pool/pool.h"

namespace blobpool {

class MemberClient;
namespace gc {
struct SparseBlobs;
}

/// Reclaims what no ref reaches. It needs no mounted namespace.
class Collector : public Maintenance {
 public:
  /// Starts its background tasks on the pool's runtime.
  static std::unique_ptr<Collector> create(Pool& pool, MemberClient& members,
                                           CollectorOptions options);

  // The remaining methods are for the runtime's executor only.

  [[nodiscard]] virtual bool is_leader() const = 0;
  /// Looks chunks up in the published pool index.
  virtual ChunkLocator& get_chunk_locator() = 0;
  /// Returns those of `hashes` that several manifests use, according to that index.
  virtual Task<std::vector<Hash>> select_shared_chunks(std::vector<Hash> hashes) = 0;
  /// Waits for an index of a generation after `generation`, and returns its generation.
  virtual Task<Generation> wait_for_index(Generation generation) = 0;
  /// False if select_sparse_blobs() would return none. It makes no request.
  virtual bool is_repacking_due() = 0;
  /// Returns the blobs to repack: see gc/index/sparse_blobs.h.
  virtual Task<Result<gc::SparseBlobs>> select_sparse_blobs() = 0;
  /// Stops competing for the collector's lease, and hands it over if this process holds it.
  virtual Task<> resign_leadership(TimePoint deadline) = 0;
};

}  // namespace blobpool
