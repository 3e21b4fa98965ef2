#include "gc/round/manifest_reader.h"

#include <fmt/ranges.h>

#include <set>

#include "base/safety_rule.h"
#include "blobs/read/fetch.h"
#include "gc/index/chunk_runs.h"
#include "gc/index/index_damage.h"

namespace blobpool::gc {
namespace {

// The report is part of pool/state, which every member polls.
constexpr std::size_t kMaxNamedRefCount = 3;
// About 2 ms of decoding, against 50 us for handing it to a worker.
constexpr std::size_t kDecodedBatchSize = 256 * kKiB;

/// Returns the names of some refs to a manifest, as far as the namespaces can be read.
Task<std::set<std::string>> find_ref_names(Job& job, const HeadSet& heads, ManifestId id) {
  std::set<std::string> names;
  for (const MemberHead& member : heads) {
    if (names.size() == kMaxNamedRefCount) break;
    std::ignore = co_await scan_member_refs(job, member, [&](auto refs) -> Task<Status> {
      for (const NamedRef& named : refs) {
        if (named.ref.manifest != id || names.size() == kMaxNamedRefCount) continue;
        names.insert(format_ref_name(member.name, named));
      }
      co_return Status();
    });
  }
  co_return names;
}

BlobRecord make_self_contained_change(const ManifestRecord& change) {
  const std::int32_t size = change.count * static_cast<std::int32_t>(change.self_contained_size);
  return {change.blob, change.last_seen, change.blob_size, size, size};
}

/// Fetches manifests one by one, and decodes them in batches on a worker.
class ManifestExpander {
 public:
  ManifestExpander(Job& job, const HeadSet& heads, ExpansionOutput output)
      : job_(job), heads_(heads), output_(output) {}

  Task<Status> expand(std::span<const ManifestRecord> changes) {
    CO_RETURN_IF_ERROR(
        co_await run_in_parallel(job_.get_runtime(), changes.size(), kManifestConcurrency,
                                 [&](std::size_t index) { return fetch_change(changes[index]); }));
    co_return co_await decode_batch();
  }

 private:
  Task<Status> fetch_change(ManifestRecord change) {
    Result<Bytes> encoded = co_await read_encoded_manifest(job_, heads_, change.get_id());
    if (!encoded) co_return co_await record_failure(change, encoded.error());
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
    std::vector<std::pair<ManifestRecord, Error>> failures;
    co_await job_.offload([&] {
      for (const auto& [change, encoded] : std::exchange(batch, {})) {
        const Result<Manifest> manifest = decode_manifest(change.get_id(), encoded);
        if (!manifest) {
          failures.emplace_back(change, manifest.error());
          continue;
        }
        blobs.append_range(list_manifest_blobs(change, *manifest));
        if (change.count == 0) continue;
        chunks.append_range(list_manifest_chunks(*manifest, change.count, job_.get_tuning()));
      }
    });
    for (const auto& [change, error] : failures) {
      CO_RETURN_IF_ERROR(co_await record_failure(change, error));
    }
    CO_RETURN_IF_ERROR(co_await output_.blobs.add_records(std::move(blobs)));
    co_return co_await output_.chunks.add_records(std::move(chunks));
  }

  /// Returns the error instead, unless it is damage.
  Task<Status> record_failure(ManifestRecord change, Error error) {
    if (!job_.get_runtime().is_enforced(SafetyRule::damage_forbids_deletes)) co_return Status();
    if (!is_damage_error(error)) co_return std::unexpected(error);
    // The pool is at most one window ahead of the generation in which a writer names its new blobs.
    Generation bound = change.blob.generation + kEvidenceWindow + 1;
    if (change.count < 0) {
      // Its chunks stay in the index, so its blobs must too, until a full round.
      add_overcount(output_.damage, bound);
      co_return Status();
    }
    if (change.count == 0) {
      output_.damage.set_dropped_bound(std::max<Generation>(output_.damage.dropped_bound(), bound));
      co_return Status();
    }
    if (change.self_contained_size > 0) {
      CO_RETURN_IF_ERROR(co_await output_.blobs.add_records({make_self_contained_change(change)}));
      bound = 0;
    }
    const auto permit = co_await report_lock_.acquire(1);
    std::set<std::string> names;
    if (output_.damage.messages_size() < kMaxDamageMessageCount) {
      names = co_await find_ref_names(job_, heads_, change.get_id());
    }
    add_unreadable_object(output_.damage, bound,
                          fmt::format("the manifest of {} in key={} is unreadable: {}",
                                      fmt::join(names, ", "), make_blob_key(change.blob), error));
    co_return Status();
  }

  Job& job_;
  const HeadSet& heads_;
  ExpansionOutput output_;
  std::vector<std::pair<ManifestRecord, Bytes>> batch_;
  std::size_t batch_size_ = 0;
  /// Keeps concurrent failures from all scanning the namespaces.
  Semaphore report_lock_{job_.get_runtime(), 1};
};

}  // namespace

Task<Result<Bytes>> read_encoded_manifest(Job& job, const HeadSet& heads, ManifestId id) {
  const CarriedBlob* carried = find_carried_blob(heads, id.blob);
  if (carried != nullptr && id.offset <= carried->content.size()) {
    co_return carried->content.get_slice(id.offset, id.length);
  }
  co_return co_await job.send_request([&](RequestOptions options) {
    return fetch_encoded_manifest(job.get_pool().get_store(), id, options);
  });
}

Task<Result<Manifest>> read_manifest(Job& job, const HeadSet& heads, ManifestId id) {
  CO_ASSIGN_OR_RETURN(const Bytes encoded, co_await read_encoded_manifest(job, heads, id));
  co_return decode_manifest(id, encoded);
}

std::vector<BlobRecord> list_manifest_blobs(const ManifestRecord& change,
                                            const Manifest& manifest) {
  BLOBPOOL_ASSERT(std::abs(change.count) <= 1);
  std::vector<BlobRecord> blobs{
      {change.blob, change.last_seen, change.blob_size, 0, change.length}};
  for (const Chunk* chunk : list_distinct_chunks(manifest)) {
    const ChunkLocation& location = chunk->location;
    if (location.blob != change.blob && location.blob != blobs.back().key) {
      blobs.push_back({location.blob, change.last_seen, location.blob_size});
    }
    (location.blob == change.blob ? blobs.front() : blobs.back()).count += chunk->size;
  }
  for (BlobRecord& blob : blobs) {
    if (blob.key == change.blob) {
      blob.coverage = change.count * static_cast<std::int32_t>(blob.count);
    } else if (std::cmp_equal(blob.count, blob.size)) {
      blob.coverage = -change.count;
    }
    blob.count *= change.count;
  }
  return blobs;
}

std::vector<BlobRecord> take_self_contained_changes(std::vector<ManifestRecord>& changes,
                                                    const CollectorTuning& tuning) {
  const auto is_known = [&](const ManifestRecord& change) {
    return change.self_contained_size > 0 &&
           (change.count == 0 ||
            change.self_contained_size - change.length < tuning.min_indexed_chunk_size);
  };
  std::vector<BlobRecord> blobs;
  for (const ManifestRecord& change : changes) {
    if (!is_known(change)) continue;
    if (blobs.empty() || blobs.back().key != change.blob) blobs.push_back({change.blob});
    blobs.back().add_change(make_self_contained_change(change));
  }
  std::erase_if(changes, is_known);
  return blobs;
}

Task<Status> expand_manifests(Job& job, const HeadSet& heads,
                              std::span<const ManifestRecord> changes, ExpansionOutput output) {
  ManifestExpander expander(job, heads, output);
  co_return co_await expander.expand(changes);
}

}  // namespace blobpool::gc
