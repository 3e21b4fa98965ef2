#include "churn.h"

#include <algorithm>

#include "base/clock.h"
#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool::bench {
namespace {

// Five minutes of the target load.
constexpr std::uint64_t kYoungPartCount = 10'000;
constexpr double kOldDropShare = 0.02;

Bytes read_body(const SyntheticPool& pool, std::string_view key) {
  return pool.find_object(key)->body.flatten();
}

}  // namespace

Churn::Churn(const SyntheticPool& pool, const PoolShape& shape)
    : pool_(pool), next_index_(shape.part_count) {
  for (std::uint64_t index = 0; index < shape.part_count; ++index) {
    const bool is_young = index + kYoungPartCount >= shape.part_count;
    (is_young ? young_parts_ : old_parts_).push_back(PoolShape::get_part(index));
  }
}

void Churn::commit_merges(std::uint64_t count) {
  if (count == 0) return;
  Batch batch{.generation = decode_pool_state(read_body(pool_, kPoolStateKey)).value().generation};
  std::vector<SyntheticPart> parts;
  for (; parts.size() < count; ++next_index_) {
    parts.push_back({next_index_, batch.generation, next_index_ + 1});
  }
  for (NamedRef& named : pool_.store_parts(parts)) {
    batch.transactions.push_back({.sequence = named.ref.version.sequence,
                                  .drops = {SyntheticPool::make_ref(take_part_to_drop())},
                                  .puts = {std::move(named)}});
  }
  young_parts_.append_range(parts);
  watched_blobs_.emplace_back(make_blob_key(batch.transactions[0].drops[0].ref.manifest.blob),
                              get_boot_time());
  append_batch(std::move(batch));
}

SyntheticPart Churn::take_part_to_drop() {
  const bool is_old = !old_parts_.empty() && random_.generate_fraction() < kOldDropShare;
  std::vector<SyntheticPart>& parts = is_old ? old_parts_ : young_parts_;
  BLOBPOOL_ASSERT(!parts.empty());
  std::swap(parts[random_.generate_below(parts.size())], parts.back());
  const SyntheticPart part = parts.back();
  parts.pop_back();
  return part;
}

// The head has no holder, so the collector fences it in every generation.
void Churn::append_batch(Batch batch) {
  const std::string key = make_head_key(kLoaderId);
  while (true) {
    const auto stored = pool_.find_object(key);
    Head head = decode_head(stored->body.flatten()).value();
    head.generation = batch.generation = std::max(head.generation, batch.generation);
    batch.previous_checksum = head.get_chain_checksum();
    const Bytes encoded = encode_batch(batch);
    const Bytes segment = encode_segment({&encoded, 1});
    const ContentKey segment_key{head.generation, compute_hash(segment.get_view())};
    head.log.push_back({batch.get_first_sequence(), batch.get_last_sequence(), batch.generation,
                        get_chain_checksum(encoded),
                        pool_.store_log_object(kLoaderId, segment_key, segment)});
    head.confirmed_sequence = batch.get_last_sequence();
    if (pool_.store_object(key, encode_head(head), stored->info.etag)) return;
  }
}

Duration Churn::measure_garbage_age() {
  std::erase_if(watched_blobs_,
                [&](const auto& watched) { return pool_.find_object(watched.first) == nullptr; });
  return watched_blobs_.empty() ? Duration() : get_boot_time() - watched_blobs_.front().second;
}

}  // namespace blobpool::bench
