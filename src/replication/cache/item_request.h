#pragma once

#include "blobpool/time.h"
#include "blobs/sharing/cache_item.h"

namespace blobpool {

/// A member answers an ItemRequest within this time, if necessary with an empty reply that asks for
/// a repetition. The requester can thus distinguish a pending download from a dead peer.
inline constexpr Duration kMaxItemReplyDelay = 25ms;

struct ItemRequest {
  CacheItem item;
  /// Of the receiver.
  std::uint64_t instance_id = 0;
  /// The receiver must not download the item.
  bool is_cache_only = false;
};

Bytes encode_item_request(const ItemRequest& request);
/// Fails with `invalid_argument`.
Result<ItemRequest> decode_item_request(const Bytes& encoded);

}  // namespace blobpool
