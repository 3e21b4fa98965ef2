#include "gc/index/chunk_runs.h"

#include "gc/index/chunk_filter.h"

namespace blobpool::gc {
namespace {

Task<Status> append_window(IndexStore& store, std::vector<ChunkRecord>& records, IndexRun& run) {
  co_await store.get_job().offload(
      [&] { std::erase_if(records, [](const ChunkRecord& record) { return record.count == 0; }); });
  if (records.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto shards, co_await write_shards<ChunkRecord>(store, records, run));
  proto::FilterPage page;
  co_await store.get_job().offload([&] {
    for (const WrittenShard<ChunkRecord>& written : shards) {
      *page.add_filters() =
          build_chunk_filter(written.records, written.shard.object, written.block_offsets,
                             store.get_job().get_tuning().block_record_count);
    }
  });
  CO_ASSIGN_OR_RETURN(const ContentKey key,
                      co_await store.write_message(ObjectType::filter_page, std::move(page)));
  run.filter_pages.push_back(key);
  co_return Status();
}

}  // namespace

std::vector<ChunkRecord> list_manifest_chunks(const Manifest& manifest, std::int64_t count,
                                              const CollectorTuning& tuning) {
  std::vector<ChunkRecord> records;
  for (const ManifestFile& file : manifest.files) {
    for (const Chunk& chunk : file.chunks) {
      if (chunk.size < tuning.min_indexed_chunk_size) continue;
      const ChunkLocation& location = chunk.location;
      records.push_back({chunk.hash, location.blob, location.offset, location.blob_size, count});
    }
  }
  return records;
}

Task<Status> add_chunk_run(IndexStore& store, Sorter<ChunkRecord>& changes,
                           std::vector<IndexRun>& runs) {
  const CollectorTuning& tuning = store.get_job().get_tuning();
  if (changes.get_record_count() == 0) co_return Status();
  while (!runs.empty()) {
    const std::uint64_t new_count = changes.get_record_count();
    const std::uint64_t old_count = runs.back().get_record_count();
    if (old_count > std::max<std::uint64_t>(2 * new_count, tuning.shard_record_count) ||
        old_count + new_count > tuning.max_merge_record_count) {
      break;
    }
    changes.add_run(std::move(runs.back()));
    runs.pop_back();
  }
  IndexRun run;
  CO_RETURN_IF_ERROR(
      co_await changes.merge_records([&](KeyRange, std::vector<ChunkRecord>& window) {
        return append_window(store, window, run);
      }));
  if (!run.shards.empty()) runs.push_back(std::move(run));
  co_return Status();
}

}  // namespace blobpool::gc
