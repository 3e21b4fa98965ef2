#include "blobs/cache/cache_entries.h"

#include <bit>

#include "base/errors.h"

namespace blobpool {
namespace {

// Bounds the index of a 10 GiB cache at 160,000 entries, however small the chunks are.
constexpr std::uint64_t kMinEntryCost = 64 * kKiB;
// At least this fraction of the capacity is left to probationary entries.
constexpr std::uint64_t kProbationDivisor = 4;
// An entry is reused once its hits reach this fraction of its size. One hit would not do: a scan
// reads a block twice where the ranges of two threads meet.
constexpr std::uint64_t kReuseDivisor = 2;

std::uint64_t get_allocated_size(const CacheEntry& entry) {
  const std::uint64_t block_count = std::popcount(entry.block_mask);
  return std::min<std::uint64_t>(entry.size, block_count * get_block_size(entry.size));
}

std::uint64_t get_cost(const CacheEntry& entry) {
  return std::max(get_allocated_size(entry), kMinEntryCost);
}

}  // namespace

CacheEntries::CacheEntries(std::uint64_t capacity)
    : max_reused_cost_(capacity - (capacity / kProbationDivisor)), evicted_masks_(capacity) {}

const CacheEntry* CacheEntries::find_entry(const Hash& hash) const {
  for (const SlotMap* slots : {&reused_, &probationary_}) {
    if (const auto slot = slots->find(hash); slot != slots->end()) return &slot->second.entry;
  }
  return nullptr;
}

void CacheEntries::insert_entry(const CacheRecord& record, Segment min_segment) {
  const auto& [hash, entry] = record;
  // Without this, entries that are no longer read would keep a new working set out.
  const std::uint32_t* evicted_mask = evicted_masks_.find_value(hash);
  const bool is_reloaded = evicted_mask != nullptr && (*evicted_mask & entry.block_mask) != 0;
  if (is_reloaded) evicted_masks_.erase_value(hash);
  const Segment segment = is_reloaded || reused_.contains(hash) ? Segment::reused : min_segment;
  if (find_entry(hash) != nullptr) remove_entry(hash);
  append_slot(hash, {entry}, segment);
}

void CacheEntries::append_slot(const Hash& hash, Slot slot, Segment segment) {
  (segment == Segment::reused ? reused_ : probationary_).emplace(hash, slot);
  allocated_bytes_ += get_allocated_size(slot.entry);
  total_cost_ += get_cost(slot.entry);
  if (segment == Segment::reused) reused_cost_ += get_cost(slot.entry);
  while (reused_cost_ > max_reused_cost_) {
    const auto [demoted_hash, demoted] = *reused_.begin();
    reused_.erase(reused_.begin());
    reused_cost_ -= get_cost(demoted.entry);
    probationary_.emplace(demoted_hash, Slot{demoted.entry});
  }
}

CacheEntry CacheEntries::remove_entry(const Hash& hash) {
  SlotMap& slots = get_slots(hash);
  const CacheEntry entry = slots.at(hash).entry;
  slots.erase(hash);
  allocated_bytes_ -= get_allocated_size(entry);
  total_cost_ -= get_cost(entry);
  if (&slots == &reused_) reused_cost_ -= get_cost(entry);
  return entry;
}

void CacheEntries::set_tag(const Hash& hash, CacheTag tag) {
  SlotMap& slots = get_slots(hash);
  if (const auto slot = slots.find(hash); slot != slots.end()) slot->second.entry.tag = tag;
}

void CacheEntries::record_hit(const Hash& hash, std::uint64_t byte_count) {
  Slot slot = get_slots(hash).at(hash);
  slot.hit_bytes += byte_count;
  const bool is_reused =
      reused_.contains(hash) || slot.hit_bytes >= get_allocated_size(slot.entry) / kReuseDivisor;
  remove_entry(hash);
  append_slot(hash, slot, is_reused ? Segment::reused : Segment::probationary);
}

Hash CacheEntries::select_victim() {
  BLOBPOOL_ASSERT(get_count() > 0);
  const auto& [hash, slot] = *(probationary_.empty() ? reused_ : probationary_).begin();
  evicted_masks_.insert_value(hash, slot.entry.block_mask, get_cost(slot.entry));
  evicted_masks_.shrink_to(reused_cost_, [](const Hash&) {});
  return hash;
}

std::vector<CacheRecord> CacheEntries::list_records() const {
  std::vector<CacheRecord> records;
  records.reserve(get_count());
  for (const SlotMap* slots : {&probationary_, &reused_}) {
    for (const auto& [hash, slot] : *slots) records.push_back({hash, slot.entry});
  }
  return records;
}

}  // namespace blobpool
