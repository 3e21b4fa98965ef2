#include "blobs/deduplication/deduplicator.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"

namespace blobpool {
namespace {

// Allows the reply of a busy peer, and then one slow GET of the pool index.
constexpr Duration kLookupTimeout = 1s;
// A list node with its key and value, and a slot of the hash table.
constexpr std::uint64_t kIndexEntryCost = sizeof(Hash) + sizeof(StoredChunk) + 56;
constexpr std::size_t kProbeConcurrency = 32;

}  // namespace

Deduplicator::Deduplicator(BlobContext& context, ManifestCache& manifests,
                           std::vector<ChunkLocator*> pool_locators)
    : context_(context),
      manifests_(manifests),
      pool_locators_(std::move(pool_locators)),
      published_(context.budget.chunk_index) {}

bool Deduplicator::is_candidate(std::uint64_t chunk_size) const {
  return chunk_size >= std::min(kMinDeduplicatedChunkSize, context_.options.chunk_size);
}

void Deduplicator::publish_part(const UploadedPart& part, Generation evidence) {
  for (const ManifestFile& file : part.manifest->files) {
    for (const Chunk& chunk : file.chunks) {
      if (is_candidate(chunk.size)) add_entry(chunk.hash, {chunk.location, evidence}, chunk.size);
    }
  }
  const ManifestId& id = part.manifest_id;
  add_entry(part.content_hash,
            {{id.blob, id.offset, id.blob_size}, evidence, id.length, id.checksum},
            id.self_contained_size);
}

void Deduplicator::add_entry(const Hash& hash, const StoredChunk& entry, std::uint64_t used_size) {
  const StoredChunk* previous = published_.find_value(hash);
  if (previous != nullptr && previous->evidence > entry.evidence) return;
  // Parts that no round sees would otherwise retain the blob's other bytes for as long as they keep
  // reusing it. The pool index has the chunks of those that live longer.
  if (previous != nullptr && previous->location.blob == entry.location.blob &&
      used_size < entry.location.blob_size) {
    return;
  }
  published_.insert_value(hash, entry, kIndexEntryCost);
}

Task<std::vector<std::optional<StoredChunk>>> Deduplicator::find_chunks(std::vector<Hash> hashes,
                                                                        TimePoint /*deadline*/) {
  std::vector<std::optional<StoredChunk>> candidates(hashes.size());
  for (auto&& [hash, candidate] : std::views::zip(hashes, candidates)) {
    const StoredChunk* entry = published_.find_value(hash);
    if (entry != nullptr && context_.avoided_blobs.find_value(entry->location.blob) == nullptr) {
      candidate = *entry;
    }
  }
  co_return candidates;
}

Task<> Deduplicator::search_locators(std::vector<Hash> hashes, bool is_pool_wide, Acceptor accept) {
  std::vector<ChunkLocator*> locators{this};
  if (is_pool_wide) locators.append_range(pool_locators_);
  auto missing = std::views::iota(0UZ, hashes.size()) | std::ranges::to<std::vector>();
  const TimePoint deadline = context_.runtime.get_time() + kLookupTimeout;
  for (ChunkLocator* locator : locators) {
    if (missing.empty()) break;
    std::vector<Hash> query;
    for (const std::size_t index : missing) query.push_back(hashes[index]);
    const auto candidates = co_await locator->find_chunks(std::move(query), deadline);
    BLOBPOOL_ASSERT(candidates.size() == missing.size());
    std::vector<std::size_t> still_missing;
    for (const auto& [index, candidate] : std::views::zip(missing, candidates)) {
      if (!candidate || !accept(index, *candidate)) still_missing.push_back(index);
    }
    missing = std::move(still_missing);
  }
}

Task<std::set<BlobKey>> Deduplicator::find_unusable_blobs(std::vector<ChunkLocation> locations) {
  std::ranges::sort(locations, {}, &ChunkLocation::blob);
  locations.erase(std::ranges::unique(locations, {}, &ChunkLocation::blob).begin(),
                  locations.end());
  std::set<BlobKey> unusable_blobs;
  if (!context_.runtime.is_enforced(SafetyRule::probe_reused_blobs)) co_return unusable_blobs;
  std::ignore = co_await run_in_parallel(context_.runtime, locations.size(), kProbeConcurrency,
                                         [&](std::size_t index) -> Task<Status> {
                                           const ChunkLocation& location = locations[index];
                                           const Status status = co_await context_.read_blob_range(
                                               location.blob, {location.blob_size - 1U, 1},
                                               [](Bytes) -> Task<Status> { co_return Status(); });
                                           if (!status) unusable_blobs.insert(location.blob);
                                           co_return Status();
                                         });
  co_return unusable_blobs;
}

bool Deduplicator::pin_stored_blob(WritePin& pin, const BlobKey& blob, Generation evidence) {
  const auto is_damaged = [&](const ChunkLocator* locator) { return locator->is_damaged(blob); };
  if (context_.avoided_blobs.find_value(blob) != nullptr ||
      std::ranges::any_of(pool_locators_, is_damaged)) {
    return false;
  }
  if (pin.add_blob(blob, evidence)) return true;
  context_.runtime.record_probe("deduplication_evidence_too_old");
  return false;
}

Task<std::vector<std::optional<ChunkLocation>>> Deduplicator::reuse_chunks(
    std::vector<const Chunk*> chunks, WritePin& pin) {
  std::vector<std::size_t> chunk_indexes;
  std::vector<Hash> hashes;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    if (!is_candidate(chunks[index]->size)) continue;
    chunk_indexes.push_back(index);
    hashes.push_back(chunks[index]->hash);
  }
  std::vector<std::optional<ChunkLocation>> locations(chunks.size());
  const auto accept = [&](std::size_t index, const StoredChunk& candidate) {
    // A file can have the bytes from which a content hash is computed, and so the same hash.
    if (candidate.manifest_length != 0) return false;
    if (!pin_stored_blob(pin, candidate.location.blob, candidate.evidence)) return false;
    context_.runtime.record_probe("chunk_deduplicated");
    locations[chunk_indexes[index]] = candidate.location;
    return true;
  };
  co_await search_locators(std::move(hashes), /*is_pool_wide=*/true, accept);
  std::vector<ChunkLocation> found;
  for (const auto& location : locations) {
    if (location) found.push_back(*location);
  }
  const std::set<BlobKey> unusable_blobs = co_await find_unusable_blobs(std::move(found));
  for (auto& location : locations) {
    if (location && unusable_blobs.contains(location->blob)) location.reset();
  }
  co_return locations;
}

Task<std::optional<ChunkLocation>> Deduplicator::reuse_whole_blob(const Chunk& chunk,
                                                                  WritePin& pin) {
  std::vector<ChunkLocation> found;
  const auto accept = [&](std::size_t /*index*/, const StoredChunk& candidate) {
    if (candidate.manifest_length == 0 && candidate.location.blob_size == chunk.size &&
        pin_stored_blob(pin, candidate.location.blob, candidate.evidence)) {
      found.push_back(candidate.location);
    }
    return !found.empty();
  };
  co_await search_locators({chunk.hash}, /*is_pool_wide=*/true, accept);
  if (found.empty() || !(co_await find_unusable_blobs(found)).empty()) co_return std::nullopt;
  co_return found.front();
}

Task<bool> Deduplicator::reuse_part(UploadedPart& part, bool is_pool_wide) {
  std::optional<StoredChunk> stored;
  const auto accept = [&](std::size_t /*index*/, const StoredChunk& candidate) {
    if (candidate.manifest_length != 0 &&
        pin_stored_blob(*part.pin, candidate.location.blob, candidate.evidence)) {
      stored = candidate;
    }
    return stored.has_value();
  };
  co_await search_locators({part.content_hash}, is_pool_wide, accept);
  if (!stored) co_return false;

  const ChunkLocation& location = stored->location;
  const ManifestId id{location.blob, location.offset, stored->manifest_length, location.blob_size,
                      stored->manifest_checksum};
  const auto manifest = co_await manifests_.load_manifest(id);
  if (!manifest) co_return false;
  std::vector<ChunkLocation> locations{location};
  for (const Chunk* chunk : list_distinct_chunks(**manifest)) {
    if (!pin_stored_blob(*part.pin, chunk->location.blob, stored->evidence)) co_return false;
    locations.push_back(chunk->location);
  }
  if (!(co_await find_unusable_blobs(std::move(locations))).empty()) co_return false;
  context_.runtime.record_probe("part_deduplicated");
  part.manifest_id = id;
  part.manifest_id.self_contained_size = compute_self_contained_size(id, **manifest);
  part.manifest = *manifest;
  co_return true;
}

}  // namespace blobpool
