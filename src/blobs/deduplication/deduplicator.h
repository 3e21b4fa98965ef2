#pragma once

#include <functional>
#include <set>
#include <vector>

#include "blobs/blob_context.h"
#include "blobs/cache/manifest_cache.h"

namespace blobpool {

/// Finds chunks and whole parts that the pool already stores, and pins their blobs. As a
/// ChunkLocator it answers from the parts that this member has published.
///
/// A write never depends on a blob that the store has lost: each reused blob is probed first.
class Deduplicator final : public ChunkLocator {
 public:
  /// `pool_locators` are asked in order for what the published parts lack.
  Deduplicator(BlobContext& context, ManifestCache& manifests,
               std::vector<ChunkLocator*> pool_locators);

  void publish_part(const UploadedPart& part, Generation evidence);
  Task<std::vector<std::optional<StoredChunk>>> find_chunks(std::vector<Hash> hashes,
                                                            TimePoint deadline) override;

  /// True if a chunk of this size is looked up and published.
  [[nodiscard]] bool is_candidate(std::uint64_t chunk_size) const;

  /// Returns, for each chunk, the location of a stored copy that `pin` now protects.
  Task<std::vector<std::optional<ChunkLocation>>> reuse_chunks(std::vector<const Chunk*> chunks,
                                                               WritePin& pin);

  /// The same for a copy that fills its blob.
  Task<std::optional<ChunkLocation>> reuse_whole_blob(const Chunk& chunk, WritePin& pin);

  /// Sets the manifest of `part` to that of a stored part with the same content hash, and pins its
  /// blobs. Returns false if there is none. Asks other members only if `is_pool_wide`.
  Task<bool> reuse_part(UploadedPart& part, bool is_pool_wide);

 private:
  /// Returns true if the candidate for the hash at `index` ends the search for that hash.
  using Acceptor = std::function<bool(std::size_t index, const StoredChunk& candidate)>;

  Task<> search_locators(std::vector<Hash> hashes, bool is_pool_wide, Acceptor accept);
  /// `used_size` is how much of its blob the entry covers, or zero if it uses other blobs too.
  void add_entry(const Hash& hash, const StoredChunk& entry, std::uint64_t used_size);
  /// Returns those blobs of `locations` that are absent, truncated or unavailable.
  Task<std::set<BlobKey>> find_unusable_blobs(std::vector<ChunkLocation> locations);
  bool pin_stored_blob(WritePin& pin, const BlobKey& blob, Generation evidence);

  BlobContext& context_;
  ManifestCache& manifests_;
  std::vector<ChunkLocator*> pool_locators_;
  LruCache<Hash, StoredChunk> published_;
};

}  // namespace blobpool
