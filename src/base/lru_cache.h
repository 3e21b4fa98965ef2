#pragma once

#include <absl/container/linked_hash_map.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace blobpool {

/// A map that evicts its least recently used entries to keep their total cost within a capacity.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(std::uint64_t capacity) : capacity_(capacity) {}

  /// Marks the entry as used. The pointer is valid until the entry is evicted or replaced.
  Value* find_value(const Key& key) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, entry);
    return &entry->second.value;
  }

  /// Adds or replaces an entry, and calls `on_evict(key)` for each entry that this displaces.
  template <typename Callback>
  void insert_value(const Key& key, Value value, std::uint64_t cost, Callback on_evict) {
    erase_value(key);
    entries_.emplace(key, Entry{std::move(value), cost});
    total_cost_ += cost;
    shrink_to(capacity_, on_evict);
  }
  void insert_value(const Key& key, Value value, std::uint64_t cost) {
    insert_value(key, std::move(value), cost, [](const Key&) {});
  }

  void erase_value(const Key& key) {
    if (const auto entry = entries_.find(key); entry != entries_.end()) {
      total_cost_ -= entry->second.cost;
      entries_.erase(entry);
    }
  }

  /// Removes the entries for which `predicate(key, value)` holds. It marks none as used.
  void erase_matching(const auto& predicate) {
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      const auto current = entry++;
      if (!predicate(current->first, current->second.value)) continue;
      total_cost_ -= current->second.cost;
      entries_.erase(current);
    }
  }

  /// Calls `visit(value)` for each entry. It marks none as used.
  void visit_values(const auto& visit) const {
    for (const auto& [key, entry] : entries_) visit(entry.value);
  }

  template <typename Callback>
  void shrink_to(std::uint64_t max_cost, Callback on_evict) {
    while (total_cost_ > max_cost) {
      const Key key = entries_.begin()->first;
      erase_value(key);
      on_evict(key);
    }
  }

  [[nodiscard]] std::uint64_t get_total_cost() const { return total_cost_; }

 private:
  struct Entry {
    Value value;
    std::uint64_t cost = 0;
  };
  absl::linked_hash_map<Key, Entry> entries_;
  std::uint64_t capacity_;
  std::uint64_t total_cost_ = 0;
};

}  // namespace blobpool
