#pragma once

#include <absl/container/linked_hash_map.h>

#include <vector>

#include "base/lru_cache.h"
#include "blobs/cache/cache_index.h"

namespace blobpool {

/// The entries of the disk cache, in a segmented LRU order. A new entry is probationary, and those
/// are evicted first, so a scan displaces no entry that has been read again.
class CacheEntries {
 public:
  enum class Segment : std::uint8_t { probationary, reused };

  /// `capacity` is the total cost to which the caller evicts.
  explicit CacheEntries(std::uint64_t capacity);

  /// It does not mark the entry as used. Any change of the entries invalidates the pointer.
  [[nodiscard]] const CacheEntry* find_entry(const Hash& hash) const;
  /// Adds or replaces an entry, in `min_segment` or a later one.
  void insert_entry(const CacheRecord& record, Segment min_segment);
  CacheEntry remove_entry(const Hash& hash);
  /// Does nothing without an entry for `hash`.
  void set_tag(const Hash& hash, CacheTag tag);
  /// Marks an existing entry as used.
  void record_hit(const Hash& hash, std::uint64_t byte_count);
  /// Returns the entry that the caller must remove next, and remembers it as evicted.
  Hash select_victim();

  /// In eviction order.
  [[nodiscard]] std::vector<CacheRecord> list_records() const;
  [[nodiscard]] std::size_t get_count() const { return probationary_.size() + reused_.size(); }
  [[nodiscard]] std::uint64_t get_total_cost() const { return total_cost_; }
  [[nodiscard]] std::uint64_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  struct Slot {
    CacheEntry entry;
    std::uint64_t hit_bytes = 0;
  };
  /// Least recently used first.
  using SlotMap = absl::linked_hash_map<Hash, Slot>;

  SlotMap& get_slots(const Hash& hash) { return reused_.contains(hash) ? reused_ : probationary_; }
  void append_slot(const Hash& hash, Slot slot, Segment segment);

  std::uint64_t max_reused_cost_;
  SlotMap probationary_;
  SlotMap reused_;
  /// The block masks of the evicted entries that an LRU order without segments would still have.
  LruCache<Hash, std::uint32_t> evicted_masks_;
  std::uint64_t reused_cost_ = 0;
  std::uint64_t total_cost_ = 0;
  std::uint64_t allocated_bytes_ = 0;
};

}  // namespace blobpool
