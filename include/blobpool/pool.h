#pragma once

#include <string>
#include <vector>

#include "blobpool/options.h"
#include "blobpool/result.h"

namespace blobpool {

struct PoolDescription {
  /// The canonical s3://BUCKET/PREFIX.
  std::string pool_url;
  std::string pool_id;
  Duration lease_ttl{};
  Duration gc_grace{};
  /// Bucket settings that the operator should know about.
  std::vector<std::string> warnings;
};

/// Creates a pool unless it exists. Blocks for at most `timeout`.
///
/// Errors: `unsupported` if the store ignores conditional writes or a lifecycle rule would expire
/// the pool's objects; `conflict` if the pool exists with other values for the given settings.
Result<PoolDescription> initialize_pool(const StoreOptions& store_options,
                                        const PoolSettings& settings, Duration timeout = 30s);

}  // namespace blobpool
