#include "gc/index/sparse_blobs.h"

#include <algorithm>

#include "gc/index/shard_io.h"

namespace blobpool::gc {
namespace {

// Dead space per referenced byte. The limit leaves 3% of the target of 10% to the manifests, and
// the gap to the goal makes each pass worth its requests (journal/repacking.md).
constexpr double kDeadSpaceLimit = 0.07;
constexpr double kDeadSpaceGoal = 0.05;
// In generations. A younger blob may have parts that are not committed yet, and most parts are
// merged away sooner.
constexpr Generation kMinBlobAge = 2;

double get_excess(std::uint64_t dead_space, std::uint64_t referenced_bytes, double ratio) {
  return static_cast<double>(dead_space) - (ratio * static_cast<double>(referenced_bytes));
}

bool exceeds_dead_space_limit(const proto::PublishedIndex& index) {
  return get_excess(index.dead_space(), index.referenced_bytes(), kDeadSpaceLimit) > 0;
}

bool is_worth_repacking(std::uint64_t dead_space, std::uint64_t referenced_bytes) {
  return get_excess(dead_space, referenced_bytes, kDeadSpaceGoal) > 0;
}

/// The blobs that have been partly referenced since before this generation are due for erasure.
Generation get_erasure_bound(const proto::CollectorState& state, const CollectorTuning& tuning) {
  const Generation generation = state.index().generation();
  if (generation <= state.requested_erasure_generation()) return generation + 1;
  return generation + 1 - std::min<Generation>(generation + 1, tuning.erasure_delay);
}

std::vector<IndexShard> select_shards(std::vector<IndexShard> shards, Generation generation,
                                      std::size_t max_count) {
  std::erase_if(shards, [](const IndexShard& shard) {
    return !is_worth_repacking(shard.dead_space, shard.referenced_bytes);
  });
  if (shards.size() > max_count) {
    const auto offset = static_cast<std::ptrdiff_t>(generation * max_count % shards.size());
    std::ranges::rotate(shards, shards.begin() + offset);
    shards.resize(max_count);
  }
  return shards;
}

/// Returns the blobs that free the most space per copied byte.
std::vector<BlobRecord> select_sparsest_blobs(std::vector<BlobRecord> records,
                                              const proto::PublishedIndex& index) {
  std::erase_if(records, [&](const BlobRecord& record) {
    return record.key.generation + kMinBlobAge > index.generation() ||
           !is_worth_repacking(record.get_dead_space(), record.count);
  });
  std::ranges::stable_sort(records, {}, [](const BlobRecord& record) {
    return static_cast<double>(record.count) / static_cast<double>(record.size);
  });
  double excess = get_excess(index.dead_space(), index.referenced_bytes(), kDeadSpaceGoal);
  std::size_t count = 0;
  while (count < records.size() && excess > 0) {
    excess -= static_cast<double>(records[count++].get_dead_space());
  }
  records.resize(count);
  return records;
}

SparseBlobs summarize_selection(const std::vector<BlobRecord>& records) {
  SparseBlobs blobs;
  for (const BlobRecord& record : records) {
    blobs.keys.push_back(record.key);
    blobs.has_outside_users = blobs.has_outside_users || record.count != record.coverage;
  }
  std::ranges::sort(blobs.keys);
  return blobs;
}

}  // namespace

bool is_repacking_due(const proto::CollectorState& state, const CollectorTuning& tuning) {
  const proto::PublishedIndex& index = state.index();
  return exceeds_dead_space_limit(index) ||
         (index.has_oldest_partial_generation() &&
          index.oldest_partial_generation() < get_erasure_bound(state, tuning));
}

Task<Result<SparseBlobs>> select_sparse_blobs(IndexStore& store, proto::CollectorState state) {
  Job& job = store.get_job();
  const proto::PublishedIndex& index = state.index();
  CO_ASSIGN_OR_RETURN(const IndexRoot root, co_await store.read_index_root(index));
  const Generation bound = get_erasure_bound(state, job.get_tuning());
  std::vector<IndexShard> shards = root.blobs.shards;
  std::erase_if(shards, [&](const IndexShard& shard) {
    return shard.oldest_partial_generation.value_or(bound) >= bound;
  });
  CO_ASSIGN_OR_RETURN(std::vector<BlobRecord> selected,
                      co_await filter_blobs(store, shards, [bound](const BlobRecord& blob) {
                        return blob.is_partly_referenced() && blob.last_seen < bound;
                      }));
  std::vector<BlobRecord> candidates;
  if (exceeds_dead_space_limit(index)) {
    shards =
        select_shards(root.blobs.shards, index.generation(), job.get_tuning().window_shard_count);
    CO_RETURN_IF_ERROR(co_await read_shards<BlobRecord>(store, shards, candidates));
  }
  co_return co_await job.offload([&] {
    selected.append_range(select_sparsest_blobs(std::move(candidates), index));
    return summarize_selection(selected);
  });
}

Task<Result<std::vector<BlobRecord>>> filter_blobs(
    IndexStore& store, std::vector<IndexShard> shards,
    std::function<bool(const BlobRecord&)> predicate) {
  const IndexRun run{std::move(shards)};
  std::vector<BlobRecord> matches;
  CO_RETURN_IF_ERROR(co_await scan_run<BlobRecord>(
      store, run, {}, [&](KeyRange, std::vector<BlobRecord>& records) -> Task<Status> {
        co_await store.get_job().offload(
            [&] { std::ranges::copy_if(records, std::back_inserter(matches), predicate); });
        co_return Status();
      }));
  co_return matches;
}

}  // namespace blobpool::gc
