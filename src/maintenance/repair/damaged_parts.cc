#include "maintenance/repair/damaged_parts.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/hashing.h"
#include "blobs/checksums.h"
#include "blobs/read/fetch.h"
#include "format/object_part.h"
#include "gc/round/manifest_reader.h"
#include "maintenance/reachability.h"

namespace blobpool::gc {
namespace {

constexpr std::size_t kPartConcurrency = 64;

/// Returns the content and the manifest that `ref` has if its attributes hold a copy of its file.
std::vector<Bytes> rebuild_inline_file(const Ref& ref) {
  for (std::string_view line : absl::StrSplit(ref.attributes, '\n')) {
    std::string content;
    if (!absl::ConsumePrefix(&line, kInlineContentField) || !absl::ConsumePrefix(&line, ":") ||
        !absl::Base64Unescape(line, &content)) {
      continue;
    }
    ManifestFile file{std::string(kObjectPath), content.size()};
    if (!content.empty()) {
      file.chunks.push_back({compute_hash(content),
                             static_cast<std::uint32_t>(content.size()),
                             {},
                             {compute_crc32c(content)}});
    }
    return {Bytes(std::move(content)), encode_manifest({{file}})};
  }
  return {};
}

class DamageSearch {
 public:
  DamageSearch(IndexStore& store, MemberClient& members, const HeadSet& heads,
               const std::set<BlobKey>& suspect_blobs)
      : store_(store), members_(members), heads_(heads), suspect_blobs_(suspect_blobs) {}

  Task<Result<DamagedParts>> run() {
    job_.begin_phase("searching the caches");
    CO_ASSIGN_OR_RETURN(running_members_, co_await members_.list_running_processes(heads_));
    absl::flat_hash_set<std::uint64_t> seen_checksums;
    CO_RETURN_IF_ERROR(co_await scan_current_refs(
        job_, heads_, [&](const MemberHead& member, std::vector<NamedRef> refs) -> Task<Status> {
          std::erase_if(refs, [&](const NamedRef& named) {
            const ManifestId& id = named.ref.manifest;
            // Self-contained manifests with equal content have one checksum, wherever they lie.
            const std::uint64_t checksum =
                compute_checksum(id.blob.hash.get_view(), id.checksum + id.blob.generation) +
                id.offset;
            return (id.self_contained_size > 0 && !suspect_blobs_.contains(id.blob)) ||
                   !seen_checksums.insert(checksum).second;
          });
          const HeadSet carriers{member};
          co_return co_await run_in_parallel(
              job_.get_runtime(), refs.size(), kPartConcurrency,
              [&](std::size_t index) { return examine_part(carriers, refs[index].ref); });
        }));
    co_return std::move(damage_);
  }

 private:
  Task<Status> examine_part(const HeadSet& carriers, const Ref& ref) {
    const ManifestId& id = ref.manifest;
    job_.add_progress(1);
    Result<Manifest> manifest = co_await read_manifest(job_, carriers, id);
    // The check could not follow an unreadable manifest, so all its blobs are suspects.
    const bool was_unreadable = !manifest;
    if (was_unreadable) {
      if (!is_damage_error(manifest.error())) co_return std::unexpected(manifest.error());
      // A part that is dropped and collected during the search is no damage.
      if (!suspect_blobs_.contains(id.blob)) co_return Status();
      CO_ASSIGN_OR_RETURN(const std::optional<Bytes> encoded, co_await search_caches(ref, nullptr));
      if (encoded) manifest = decode_manifest(id, *encoded);
    }
    std::set<std::string> incomplete_files;
    for (const ManifestFile& file : manifest.value_or({}).files) {
      for (const Chunk& chunk : file.chunks) {
        if (!was_unreadable && !suspect_blobs_.contains(chunk.location.blob)) continue;
        const auto permit = co_await chunk_reads_.acquire(chunk.size);
        CO_ASSIGN_OR_RETURN(const bool is_intact, co_await is_chunk_intact(job_, carriers, chunk));
        if (is_intact) continue;
        CO_ASSIGN_OR_RETURN(const std::optional<Bytes> content,
                            co_await search_caches(ref, &chunk));
        if (!content) incomplete_files.insert(file.path);
      }
    }
    if (!manifest || !incomplete_files.empty()) {
      damage_.incomplete_parts[id] = {
          ref.content_hash,
          {.logical_bytes = ref.byte_count, .files = {std::from_range, incomplete_files}}};
    }
    co_return Status();
  }

  /// Records an unreadable manifest, or a chunk of it, and returns its verified content, if any.
  Task<Result<std::optional<Bytes>>> search_caches(const Ref& ref, const Chunk* chunk) {
    const ManifestId& id = ref.manifest;
    const ChunkLocation location =
        chunk != nullptr ? chunk->location : ChunkLocation{id.blob, id.offset, id.blob_size};
    damage_.blob_sizes[location.blob] = location.blob_size;
    std::optional<ContentKey>& saved_key = damage_.ranges[{location.blob, location.offset}];
    if (saved_key) co_return co_await store_.read_object(*saved_key);
    proto::CacheRequest request;
    write_message(id, *request.mutable_manifest());
    if (chunk != nullptr) {
      request.set_chunk_hash(chunk->hash.get_view());
      request.set_chunk_size(chunk->size);
      request.mutable_block_checksums()->Assign(chunk->block_checksums.begin(),
                                                chunk->block_checksums.end());
    }
    const auto is_intact = [&](const Bytes& candidate) {
      return chunk != nullptr ? compute_hash(candidate.get_view()) == chunk->hash
                              : verify_manifest(id, candidate).has_value();
    };
    std::optional<Bytes> content;
    for (const Bytes& candidate : rebuild_inline_file(ref)) {
      if (is_intact(candidate)) content = candidate;
    }
    if (!content) {
      CO_ASSIGN_OR_RETURN(content,
                          co_await members_.search_caches(running_members_, request, is_intact));
    }
    if (content) {
      CO_ASSIGN_OR_RETURN(saved_key, co_await store_.write_object(*content));
    }
    co_return content;
  }

  IndexStore& store_;
  Job& job_ = store_.get_job();
  MemberClient& members_;
  const HeadSet& heads_;
  HeadSet running_members_;
  const std::set<BlobKey>& suspect_blobs_;
  DamagedParts damage_;
  Semaphore chunk_reads_{job_.get_runtime(), job_.get_tuning().max_chunk_read_size};
};

}  // namespace

Task<Result<DamagedParts>> find_damaged_parts(IndexStore& store, MemberClient& members,
                                              const HeadSet& heads,
                                              const std::set<BlobKey>& suspect_blobs) {
  DamageSearch search(store, members, heads, suspect_blobs);
  co_return co_await search.run();
}

Task<Result<bool>> is_chunk_intact(Job& job, const HeadSet& heads, const Chunk& chunk) {
  if (find_carried_blob(heads, chunk.location.blob) != nullptr) co_return true;
  const Result<Bytes> content = co_await job.send_request([&](RequestOptions options) {
    return fetch_chunk(job.get_runtime(), job.get_pool().get_store(), chunk, options);
  });
  if (content || is_damage_error(content.error())) co_return content.has_value();
  co_return std::unexpected(content.error());
}

Task<Status> scan_current_refs(
    Job& job, const HeadSet& heads,
    std::function<Task<Status>(const MemberHead&, std::vector<NamedRef>)> visit) {
  for (const MemberHead& scanned : heads) {
    CO_RETURN_IF_ERROR(
        co_await scan_current_head(job, {scanned.name, scanned.head.namespace_id},
                                   [&](const MemberHead& member) -> Task<Status> {
                                     CO_RETURN_IF_ERROR(co_await scan_member_refs(
                                         job, member, std::bind_front(visit, std::cref(member))));
                                     co_return Status();
                                   }));
  }
  co_return Status();
}

}  // namespace blobpool::gc
