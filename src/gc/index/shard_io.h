#pragma once

#include <optional>
#include <span>
#include <vector>

#include "format/index.h"
#include "gc/index/index_store.h"

// Reads and writes the shards of a run, in parallel.

namespace blobpool::gc {

/// One connection moves a shard in about 10 ms, so latency dominates.
inline constexpr std::size_t kShardConcurrency = 32;

struct KeyRange {
  ContentKey first;
  /// Exclusive. Absent if the range is unbounded.
  std::optional<ContentKey> end;

  [[nodiscard]] bool contains(const ContentKey& key) const {
    return key >= first && (!end || key < *end);
  }
};

/// Receives all records of a range, sorted. Successive ranges are adjacent.
template <typename Record>
using WindowVisitor = std::function<Task<Status>(KeyRange range, std::vector<Record>& records)>;

template <IndexRecord Record>
struct WrittenShard {
  IndexShard shard;
  std::span<const Record> records;
  std::vector<std::uint32_t> block_offsets;
};

/// Returns the number of `records` whose shard key is less than `key`.
template <typename Records>
std::size_t count_records_before(const Records& records, const ContentKey& key) {
  const auto get_key = [](const auto& record) { return ContentKey(record.get_shard_key()); };
  return std::ranges::lower_bound(records, key, {}, get_key) - records.begin();
}

/// Appends the records of `shards` to `records`.
template <IndexRecord Record>
Task<Status> read_shards(IndexStore& store, std::span<const IndexShard> shards,
                         std::vector<Record>& records) {
  std::vector<std::size_t> offsets{records.size()};
  for (const IndexShard& shard : shards) offsets.push_back(offsets.back() + shard.record_count);
  co_await store.get_job().offload([&] {
    records.reserve(offsets.back());
    records.resize(offsets.back());
  });
  co_return co_await run_in_parallel(
      store.get_job().get_runtime(), shards.size(), kShardConcurrency,
      [&](std::size_t index) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const Bytes object, co_await store.read_object(shards[index].object));
        co_return co_await store.get_job().offload([&]() -> Status {
          ASSIGN_OR_RETURN(const auto decoded, decode_index_records<Record>(object));
          if (decoded.size() != shards[index].record_count) {
            return make_error(ErrorCode::corrupt, "key={} has record_count={}",
                              make_index_key(shards[index].object), decoded.size());
          }
          std::ranges::copy(decoded, &records[offsets[index]]);
          return {};
        });
      });
}

/// Splits sorted records into shards of about equal size.
template <IndexRecord Record>
std::vector<WrittenShard<Record>> split_into_shards(std::span<const Record> records,
                                                    std::size_t max_record_count) {
  std::vector<WrittenShard<Record>> shards;
  while (!records.empty()) {
    const std::size_t shard_count = (records.size() - 1) / max_record_count + 1;
    std::size_t size = records.size() / shard_count;
    while (size < records.size() &&
           records[size].get_shard_key() == records[size - 1].get_shard_key()) {
      ++size;
    }
    shards.push_back({{.first_key = records.front().get_shard_key(), .record_count = size},
                      records.first(size)});
    records = records.subspan(size);
  }
  return shards;
}

inline void summarize_blobs(std::span<const BlobRecord> records, IndexShard& shard) {
  for (const BlobRecord& record : records) {
    shard.byte_count += record.size;
    if (record.count > 0) {
      shard.referenced_bytes += record.size - record.get_dead_space();
      shard.dead_space += record.get_dead_space();
    }
    if (record.is_fully_referenced()) continue;
    std::optional<Generation>& oldest =
        record.count > 0 ? shard.oldest_partial_generation : shard.oldest_last_seen;
    oldest = std::min(oldest.value_or(record.last_seen), record.last_seen);
  }
}

/// Writes sorted records, and appends their shards to `run`.
template <IndexRecord Record>
Task<Result<std::vector<WrittenShard<Record>>>> write_shards(IndexStore& store,
                                                             std::span<const Record> records,
                                                             IndexRun& run) {
  auto shards = split_into_shards(records, store.get_job().get_tuning().shard_record_count);
  CO_RETURN_IF_ERROR(co_await run_in_parallel(
      store.get_job().get_runtime(), shards.size(), kShardConcurrency,
      [&](std::size_t index) -> Task<Status> {
        WrittenShard<Record>& written = shards[index];
        EncodedShard encoded = co_await store.get_job().offload([&] {
          if constexpr (std::is_same_v<Record, BlobRecord>) {
            summarize_blobs(written.records, written.shard);
          }
          return encode_index_records(written.records,
                                      store.get_job().get_tuning().block_record_count);
        });
        written.block_offsets = std::move(encoded.block_offsets);
        CO_ASSIGN_OR_RETURN(written.shard.object, co_await store.write_object(encoded.object));
        co_return Status();
      }));
  for (const WrittenShard<Record>& written : shards) run.shards.push_back(written.shard);
  co_return shards;
}

/// Visits windows that cover `range`, in order if `concurrency` is 1. A window may also hold
/// records outside the range.
template <IndexRecord Record>
Task<Status> scan_run(IndexStore& store, const IndexRun& run, KeyRange range,
                      WindowVisitor<Record> visit, std::size_t concurrency = 1) {
  auto shards = std::span(run.shards).subspan(run.find_shard(range.first));
  while (range.end && !shards.empty() && shards.back().first_key >= *range.end) {
    shards = shards.first(shards.size() - 1);
  }
  Job& job = store.get_job();
  const std::size_t window_size = job.get_tuning().window_shard_count;
  const std::size_t window_count = std::max(1UZ, (shards.size() + window_size - 1) / window_size);
  co_return co_await run_in_parallel(
      job.get_runtime(), window_count, concurrency, [&](std::size_t index) -> Task<Status> {
        const auto rest = shards.subspan(index * window_size);
        const KeyRange window{index == 0 ? range.first : rest.front().first_key,
                              rest.size() <= window_size ? range.end : rest[window_size].first_key};
        std::vector<Record> records;
        CO_RETURN_IF_ERROR(
            co_await read_shards(store, rest.first(std::min(rest.size(), window_size)), records));
        CO_RETURN_IF_ERROR(co_await visit(window, records));
        co_await job.free_buffer(std::move(records));
        co_return Status();
      });
}

}  // namespace blobpool::gc
