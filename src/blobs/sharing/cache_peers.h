#pragma once

#include <functional>

#include "blobs/sharing/cache_item.h"

namespace blobpool {

/// A checksum is this many times faster than the hashing for which run_computation() is tuned.
inline constexpr std::uint64_t kChecksumSpeedFactor = 16;

/// The other members of this member's cache group.
class CachePeers {
 public:
  /// Returns an item's verified content. It may still run after fetch_item() has returned.
  using StoreReader = std::function<Task<Result<Bytes>>(CacheItem)>;
  /// Requests go from a reader through any relays to the owner, and from there to the writer.
  enum class Requester : std::uint8_t { reader, owner_or_relay };

  virtual ~CachePeers() = default;

  [[nodiscard]] virtual bool has_peers() const = 0;
  /// True if this member fetches `item` for other members.
  [[nodiscard]] virtual bool is_owner_or_relay(const CacheItem& item) const = 0;
  /// Returns verified content from one peer or from `read_store`, and only the latter's errors.
  virtual Task<Result<Bytes>> fetch_item(CacheItem item, Requester requester,
                                         StoreReader read_store) = 0;
};

}  // namespace blobpool
