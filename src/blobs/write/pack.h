#pragma once

#include <vector>

#include "blobs/blob_context.h"
#include "blobs/write/chunk_content.h"

namespace blobpool {

/// Only a pack up to this size is named by the SHA-256 of its bytes.
inline constexpr std::uint64_t kMaxSmallPackSize = 256 * kKiB;

/// The content of a blob: entries, which are chunks and manifests, concatenated without framing.
struct Pack {
  ByteChain content;
  std::vector<Hash> entry_hashes;
  /// Of all entries.
  std::uint32_t crc32c = 0;
  /// Of BlobContext::bulk_upload_memory.
  Semaphore::Permit memory;
  /// Of BlobContext::small_upload_memory.
  Semaphore::Permit small_memory;
  /// The entries that precede `content`. The last one is in a local file.
  std::vector<ChunkContent> prefix;
  std::uint64_t prefix_size = 0;

  /// Appends the entries of `other`, and returns their offset.
  std::uint32_t append_pack(Pack other);
  [[nodiscard]] std::uint32_t get_size() const {
    return static_cast<std::uint32_t>(prefix_size + content.size());
  }
  /// True for a small pack with local chunks, whose key depends on its bytes.
  [[nodiscard]] bool needs_loading() const {
    return !prefix.empty() && get_size() <= kMaxSmallPackSize;
  }
  /// Moves all bytes to `content`.
  Task<Status> load_content();
  /// Returns the hash in the blob's key. It costs no second SHA-256 pass over a large pack.
  [[nodiscard]] Hash compute_key_hash() const;
};

/// Protects the key of a pack that the write of `pin` is about to upload.
Status pin_new_blob(WritePin& pin, const BlobKey& key);

/// Returns when the pack is stored. A PUT that times out behind the member's other uploads is
/// repeated while `is_needed` returns true.
Task<Status> upload_pack(BlobContext& context, BlobKey key, Pack pack,
                         std::function<bool()> is_needed);

}  // namespace blobpool
