#pragma once

#include "base/lru_cache.h"
#include "blobs/cache/cache_tag.h"
#include "format/log.h"

namespace blobpool {

/// The writers of the parts that a follower has most recently received. Their caches probably still
/// have those parts.
class FreshParts {
 public:
  void add_batch(const Batch& batch) {
    for (const Transaction& transaction : batch.transactions) {
      for (const NamedRef& put : transaction.puts) {
        writers_.insert_value(put.ref.manifest.checksum, put.ref.version.origin, 1);
      }
    }
  }

  [[nodiscard]] std::optional<NamespaceId> find_writer(CacheTag tag) const {
    const NamespaceId* writer = writers_.find_value(tag);
    return writer != nullptr ? std::optional(*writer) : std::nullopt;
  }

 private:
  /// Takes 1 MB, and covers 1 TB of parts of 60 MB.
  static constexpr std::uint64_t kMaxPartCount = 16'384;

  mutable LruCache<CacheTag, NamespaceId> writers_{kMaxPartCount};
};

}  // namespace blobpool
