#include "member/maintenance/part_repacker.h"

#include <absl/container/flat_hash_set.h>

#include "base/log.h"

namespace blobpool {
namespace {

// Small parts are copied together, so that they share packs and commits; a large one alone.
constexpr std::size_t kMaxConcurrentPartCount = 128;
constexpr std::uint64_t kMaxConcurrentBytes = 128 * kMiB;
constexpr std::uint64_t kMaxConcurrentLookupCount = 32;

}  // namespace

Status skip_damaged_part(const NamedRef& named, Status status) {
  if (status || status.error().is_transient()) return status;
  log_event(LogLevel::warning, "repack_failed", "table={:?} part={}: {}", named.table, named.part,
            status.error());
  return {};
}

Task<Status> PartRepacker::repack_parts(const PartRefs& parts) {
  if (sparse_blobs_.has_outside_users) CO_RETURN_IF_ERROR(co_await find_shared_chunks(parts));
  Semaphore concurrent_bytes(runtime_, kMaxConcurrentBytes);
  // In the order of their manifests, so that the parts of one blob are copied together.
  auto next_part = parts.begin();
  co_return co_await run_in_parallel(
      runtime_, parts.size(), kMaxConcurrentPartCount, [&](std::size_t) -> Task<Status> {
        const auto& [id, refs] = *next_part++;
        const auto permit = co_await concurrent_bytes.acquire(refs.front().ref.byte_count);
        co_return skip_damaged_part(refs.front(), co_await repack_part(id, refs));
      });
}

Task<Status> PartRepacker::find_shared_chunks(const PartRefs& parts) {
  absl::flat_hash_set<Hash> seen_hashes;
  Semaphore index_lookups(runtime_, kMaxConcurrentLookupCount);
  auto next_part = parts.begin();
  co_return co_await run_in_parallel(
      runtime_, parts.size(), kMaxConcurrentPartCount, [&](std::size_t) -> Task<Status> {
        const ManifestId& id = next_part++->first;
        if (relocations_.contains(id)) co_return Status();
        const auto manifest = co_await context_.blobs.load_manifest(id);
        if (!manifest && manifest.error().is_transient())
          co_return std::unexpected(manifest.error());
        if (!manifest) co_return Status();
        std::vector<Hash> new_hashes;
        for (const Chunk* chunk : list_distinct_chunks(**manifest)) {
          if (chunk->size < context_.tuning.min_indexed_chunk_size ||
              !sparse_blobs_.contains(chunk->location.blob)) {
            continue;
          }
          if (seen_hashes.insert(chunk->hash).second) {
            new_hashes.push_back(chunk->hash);
          } else {
            shared_chunks_.try_emplace(chunk->hash, runtime_);
          }
        }
        if (new_hashes.empty()) co_return Status();
        const auto permit = co_await index_lookups.acquire(new_hashes.size());
        const std::vector<Hash> shared_hashes =
            co_await context_.collector.select_shared_chunks(std::move(new_hashes));
        for (const Hash& hash : shared_hashes) shared_chunks_.try_emplace(hash, runtime_);
        co_return Status();
      });
}

Task<Status> PartRepacker::redirect_shared_chunks(Manifest& manifest, std::shared_ptr<Pin> pin) {
  for (ManifestFile& file : manifest.files) {
    for (Chunk& chunk : file.chunks) {
      const auto entry = shared_chunks_.find(chunk.hash);
      if (entry == shared_chunks_.end() || !sparse_blobs_.contains(chunk.location.blob)) continue;
      auto& [lock, location] = entry->second;
      const auto permit = co_await lock.acquire(1);
      if (!location || !pin->add_blob(location->blob, location->blob.generation)) {
        CO_ASSIGN_OR_RETURN(location, co_await context_.blobs.extract_chunk(chunk, pin));
        runtime_.record_probe("shared_chunk_extracted");
      }
      chunk.location = location.value();
    }
  }
  co_return Status();
}

Task<Result<UploadedPart>> PartRepacker::copy_part(const ManifestId& id, Generation evidence,
                                                   std::shared_ptr<Pin> pin) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.blobs.load_manifest(id));
  // The old manifest becomes dead space, which would make its blob due for erasure.
  std::set copied_blobs{id.blob};
  for (const Chunk* chunk : list_distinct_chunks(*stored)) {
    const BlobKey& blob = chunk->location.blob;
    if (sparse_blobs_.contains(blob)) copied_blobs.insert(blob);
    if (!copied_blobs.contains(blob) && !pin->add_blob(blob, evidence)) {
      co_return make_error(ErrorCode::unproven, "evidence={} is too old", evidence);
    }
  }
  const auto manifest = std::make_shared<Manifest>(*stored);
  CO_RETURN_IF_ERROR(co_await redirect_shared_chunks(*manifest, pin));
  co_return co_await context_.blobs.repack_part(manifest, evidence, std::move(copied_blobs), pin);
}

Task<Status> PartRepacker::repack_part(const ManifestId& id, const std::vector<NamedRef>& refs) {
  if (relocations_.contains(id)) {
    const Status status = co_await context_.replace_manifests(refs, relocations_);
    if (status) runtime_.record_probe("relocation_adopted");
    if (!has_error(status, ErrorCode::unproven)) co_return status;
  }
  CO_ASSIGN_OR_RETURN(const CommittedRef committed,
                      co_await commit_queue_->find_committed_ref(refs.front().get_name()));
  // Only a later generation makes the new manifest certain to be the greater.
  if (!std::ranges::contains(committed.refs, id, &Ref::manifest) ||
      id.blob.generation >= committed.evidence) {
    co_return Status();
  }
  const std::shared_ptr<Pin> pin = commit_queue_->get_pins().create_pin();
  CO_ASSIGN_OR_RETURN(const UploadedPart part, co_await copy_part(id, committed.evidence, pin));
  BLOBPOOL_ASSERT(part.manifest_id > id && pin->contains_blob(part.manifest_id.blob));

  const auto is_relocated = std::make_shared<bool>();
  const auto relocate_refs = [refs, is_relocated, new_id = part.manifest_id](auto& builder) {
    *is_relocated = false;
    for (const NamedRef& named : refs) *is_relocated |= builder.relocate_ref({named, new_id});
    return Status();
  };
  CO_ASSIGN_OR_RETURN(
      const CommitOutcome outcome,
      co_await commit_queue_->commit({.build = relocate_refs, .pins = {pin}, .is_in_burst = true}));
  runtime_.record_probe(*is_relocated ? "part_repacked" : "repacked_part_was_dropped");
  if (!*is_relocated) co_return Status();
  // Repacking defers no upload, so the part's blobs are in the bucket.
  context_.blobs.publish_part(part, outcome.generation);
  relocations_[id] = {part.manifest_id, outcome.generation};
  co_return Status();
}

}  // namespace blobpool
