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

std::vector<BlobKey> select_blobs(std::vector<BlobRecord> records,
                                  const proto::PublishedIndex& index) {
  std::erase_if(records, [&](const BlobRecord& record) {
    return record.key.generation + kMinBlobAge > index.generation() ||
           !is_worth_repacking(record.get_dead_space(), record.count);
  });
  std::ranges::stable_sort(records, {}, [](const BlobRecord& record) {
    return static_cast<double>(record.count) / static_cast<double>(record.size);
  });
  double excess = get_excess(index.dead_space(), index.referenced_bytes(), kDeadSpaceGoal);
  std::vector<BlobKey> keys;
  for (const BlobRecord& record : records) {
    if (excess <= 0) break;
    keys.push_back(record.key);
    excess -= static_cast<double>(record.get_dead_space());
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

bool exceeds_dead_space_limit(const proto::PublishedIndex& index) {
  return get_excess(index.dead_space(), index.referenced_bytes(), kDeadSpaceLimit) > 0;
}

bool is_worth_repacking(std::uint64_t dead_space, std::uint64_t referenced_bytes) {
  return get_excess(dead_space, referenced_bytes, kDeadSpaceGoal) > 0;
}

Task<Result<std::vector<BlobKey>>> select_sparse_blobs(Job& job, proto::PublishedIndex index) {
  IndexStore store(job);
  CO_ASSIGN_OR_RETURN(IndexRoot root, co_await store.read_index_root(index));
  const std::vector<IndexShard> shards = select_shards(
      std::move(root.blobs.shards), index.generation(), job.get_tuning().window_shard_count);
  std::vector<BlobRecord> records;
  CO_RETURN_IF_ERROR(co_await read_shards<BlobRecord>(store, shards, records));
  co_return co_await job.offload([&] { return select_blobs(std::move(records), index); });
}

}  // namespace blobpool::gc
