#include "gc/round/manifest_reader.h"

#include <fmt/ranges.h>

#include <set>

#include "blobs/read/fetch.h"
#include "gc/index/chunk_runs.h"

namespace blobpool::gc {
namespace {

// The report is part of pool/state, which every member polls.
constexpr std::size_t kMaxNamedRefCount = 3;
// About 2 ms of decoding, against 50 us for handing it to a worker.
constexpr std::size_t kDecodedBatchSize = 256 * kKiB;

Task<Result<Bytes>> read_encoded_manifest(Job& job, const HeadSet& heads, ManifestId id) {
  const CarriedBlob* carried = find_carried_blob(heads, id.blob);
  if (carried != nullptr && id.offset <= carried->content.size()) {
    co_return carried->content.get_slice(id.offset, id.length);
  }
  co_return co_await job.send_request([&](RequestOptions options) {
    return fetch_encoded_manifest(job.get_pool().get_store(), id, options);
  });
}

/// Returns the names of some refs to a manifest, as far as the namespaces can be read.
Task<std::set<std::string>> find_ref_names(Job& job, const HeadSet& heads, ManifestId id) {
  std::set<std::string> names;
  for (const MemberHead& member : heads) {
    if (names.size() == kMaxNamedRefCount) break;
    const auto add_names = [&](const std::vector<NamedRef>& refs, bool is_dropped) {
      for (const NamedRef& named : refs) {
        if (named.ref.manifest != id || names.size() == kMaxNamedRefCount) continue;
        names.insert(format_ref_name(member.name, named) + (is_dropped ? " (dropped)" : ""));
      }
    };
    std::ignore = co_await scan_member_refs(job, member, [&](auto refs) -> Task<Status> {
      add_names(refs, member.is_retired());
      co_return Status();
    });
    std::ignore = co_await scan_member_log(job, member, find_sequence_before(member.head, 0),
                                           [&](Batch batch) -> Task<Status> {
                                             for (const Transaction& entry : batch.transactions)
                                               add_names(entry.drops, true);
                                             co_return Status();
                                           });
  }
  co_return names;
}

/// Fetches manifests one by one, and decodes them in batches on a worker.
class ManifestExpander {
 public:
  ManifestExpander(Job& job, const HeadSet& heads, Sorter<BlobRecord>& blobs,
                   Sorter<ChunkRecord>& chunks)
      : job_(job), heads_(heads), blobs_(blobs), chunks_(chunks) {}

  Task<Status> expand(std::span<const ManifestRecord> changes) {
    Status status =
        co_await run_in_parallel(job_.get_runtime(), changes.size(), kManifestConcurrency,
                                 [&](std::size_t index) { return fetch_change(changes[index]); });
    if (status) status = co_await decode_batch();
    if (!damage_) co_return status;
    const auto& [id, error] = *damage_;
    const std::set<std::string> names = co_await find_ref_names(job_, heads_, id);
    co_return make_error(ErrorCode::corrupt, "the manifest of {} in key={} is unreadable: {}",
                         fmt::join(names, ", "), make_blob_key(id.blob), error);
  }

 private:
  Task<Status> fetch_change(ManifestRecord change) {
    Result<Bytes> encoded = co_await read_encoded_manifest(job_, heads_, change.get_id());
    if (!encoded) co_return record_failure(change.get_id(), encoded.error());
    job_.add_progress(1);
    batch_size_ += encoded->size();
    batch_.emplace_back(change, *std::move(encoded));
    if (batch_size_ < kDecodedBatchSize) co_return Status();
    co_return co_await decode_batch();
  }

  Task<Status> decode_batch() {
    auto batch = std::exchange(batch_, {});
    batch_size_ = 0;
    std::vector<BlobRecord> blobs;
    std::vector<ChunkRecord> chunks;
    std::vector<std::pair<ManifestId, Error>> failures;
    co_await job_.offload([&] {
      for (const auto& [change, encoded] : std::exchange(batch, {})) {
        const Result<Manifest> manifest = decode_manifest(change.get_id(), encoded);
        if (!manifest) {
          failures.emplace_back(change.get_id(), manifest.error());
          continue;
        }
        blobs.append_range(list_manifest_blobs(change, *manifest));
        if (change.count == 0) continue;
        chunks.append_range(list_manifest_chunks(*manifest, change.count, job_.get_tuning()));
      }
    });
    for (const auto& [id, error] : failures) CO_RETURN_IF_ERROR(record_failure(id, error));
    CO_RETURN_IF_ERROR(co_await blobs_.add_records(std::move(blobs)));
    co_return co_await chunks_.add_records(std::move(chunks));
  }

  Status record_failure(const ManifestId& id, const Error& error) {
    if (!job_.get_runtime().is_enforced(SafetyRule::damage_forbids_deletes)) return {};
    if (is_unreadable_error(error)) damage_.emplace(id, error);
    return std::unexpected(error);
  }

  Job& job_;
  const HeadSet& heads_;
  Sorter<BlobRecord>& blobs_;
  Sorter<ChunkRecord>& chunks_;
  std::vector<std::pair<ManifestRecord, Bytes>> batch_;
  std::size_t batch_size_ = 0;
  std::optional<std::pair<ManifestId, Error>> damage_;
};

}  // namespace

Task<Result<Manifest>> read_manifest(Job& job, const HeadSet& heads, ManifestId id) {
  CO_ASSIGN_OR_RETURN(const Bytes encoded, co_await read_encoded_manifest(job, heads, id));
  co_return decode_manifest(id, encoded);
}

std::vector<BlobRecord> list_manifest_blobs(const ManifestRecord& change,
                                            const Manifest& manifest) {
  std::vector<const Chunk*> chunks;
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) chunks.push_back(&chunk);
  }
  const auto get_position = [](const Chunk* chunk) {
    return std::tie(chunk->location.blob, chunk->location.offset);
  };
  std::ranges::sort(chunks, {}, get_position);
  chunks.erase(std::ranges::unique(chunks, {}, get_position).begin(), chunks.end());
  const std::int64_t sign = change.count;
  std::vector<BlobRecord> blobs{
      {change.blob, change.last_seen, change.blob_size, sign * change.length}};
  for (const Chunk* chunk : chunks) {
    blobs.push_back(
        {chunk->location.blob, change.last_seen, chunk->location.blob_size, sign * chunk->size});
  }
  sort_and_combine(blobs);
  return blobs;
}

Task<Status> expand_manifests(Job& job, const HeadSet& heads,
                              std::span<const ManifestRecord> changes, Sorter<BlobRecord>& blobs,
                              Sorter<ChunkRecord>& chunks) {
  ManifestExpander expander(job, heads, blobs, chunks);
  co_return co_await expander.expand(changes);
}

}  // namespace blobpool::gc
