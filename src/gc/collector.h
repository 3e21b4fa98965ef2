#pragma once

#include <memory>

#include "blobpool/maintenance.h"
#include "blobs/chunk_locator.h"
#include "refs/pool.h"

namespace blobpool {

struct CollectorOptions {
  std::string member_name;
  /// Whether to compete for the collector's lease and run rounds in the background.
  bool is_enabled = true;
};

/// Reclaims what no ref reaches. It needs no mounted namespace.
class Collector : public Maintenance {
 public:
  /// Starts its background tasks on the pool's runtime.
  static std::unique_ptr<Collector> create(Pool& pool, CollectorOptions options);

  /// These two are for the runtime's executor only.
  [[nodiscard]] virtual bool is_leader() const = 0;
  /// Looks chunks up in the published pool index.
  virtual ChunkLocator& get_chunk_locator() = 0;
};

}  // namespace blobpool
