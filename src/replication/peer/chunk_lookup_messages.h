#pragma once

#include <string>
#include <vector>

#include "blobs/deduplication/chunk_locator.h"

// The messages of PeerMethod::find_chunks.

namespace blobpool {

struct ChunkLookupRequest {
  /// The sender.
  std::string member;
  std::string address;
  std::vector<Hash> hashes;
};

struct ChunkLookupReply {
  bool is_writer = false;
  /// One element per hash of the request.
  std::vector<std::optional<StoredChunk>> candidates;
};

Bytes encode_lookup_request(const ChunkLookupRequest& request);
Result<ChunkLookupRequest> decode_lookup_request(const Bytes& encoded);
Bytes encode_lookup_reply(const ChunkLookupReply& reply);
Result<ChunkLookupReply> decode_lookup_reply(const Bytes& encoded, std::size_t hash_count);

}  // namespace blobpool
