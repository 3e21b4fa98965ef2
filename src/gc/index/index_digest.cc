#include "gc/index/index_digest.h"

#include "base/hashing.h"
#include "gc/index/shard_io.h"

namespace blobpool::gc {
namespace {

template <IndexRecord Record>
std::uint64_t hash_record(const Record& record) {
  return compute_checksum({reinterpret_cast<const char*>(&record), sizeof(record)});
}

/// Adds `digest_record(record)` to `digest` for each record.
template <IndexRecord Record, typename DigestRecord>
Task<Status> add_run(IndexStore& store, const IndexRun& run, std::uint64_t& digest,
                     DigestRecord digest_record) {
  co_return co_await scan_run<Record>(store, run, {},
                                      [&](KeyRange, std::vector<Record>& records) -> Task<Status> {
                                        co_await store.get_job().offload([&] {
                                          for (const Record& record : records)
                                            digest += digest_record(record);
                                        });
                                        store.get_job().add_progress(records.size());
                                        co_return Status();
                                      });
}

}  // namespace

Task<Result<std::uint64_t>> compute_index_digest(IndexStore& store, const IndexRoot& root,
                                                 Generation generation) {
  std::uint64_t digest = 0;
  CO_RETURN_IF_ERROR(
      co_await add_run<ManifestRecord>(store, root.manifests, digest, hash_record<ManifestRecord>));
  CO_RETURN_IF_ERROR(co_await add_run<BlobRecord>(
      store, root.blobs, digest, [&](BlobRecord blob) -> std::uint64_t {
        if (blob.count > 0) {
          blob.last_seen =
              0;  // Only an incremental build knows since when it is partly referenced.
          return hash_record(blob);
        }
        // Without an entry, the generation of its key protects a blob.
        if (blob.last_seen < get_window_start(generation) ||
            blob.last_seen == blob.key.generation) {
          return 0;
        }
        blob.size = 0;
        return hash_record(blob);
      }));
  for (const IndexRun& run : root.chunk_runs) {
    // Linear in the count, so that it does not matter how the changes are divided into runs.
    CO_RETURN_IF_ERROR(co_await add_run<ChunkRecord>(store, run, digest, [](ChunkRecord chunk) {
      const auto count = static_cast<std::uint64_t>(std::exchange(chunk.count, 0));
      return count * hash_record(chunk);
    }));
    for (const ContentKey& page : run.filter_pages)
      CO_RETURN_IF_ERROR(co_await store.read_object(page));
  }
  co_return digest;
}

}  // namespace blobpool::gc
