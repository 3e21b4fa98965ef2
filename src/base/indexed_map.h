#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <string_view>

namespace blobpool {

/// A sorted map of strings with a hash index. A lookup among thousands of long keys then takes
/// three cache misses, instead of one per comparison.
template <typename Value>
class IndexedMap {
  using Entries = std::map<std::string, Value, std::less<>>;

 public:
  IndexedMap() = default;
  IndexedMap(const IndexedMap& other) : entries_(other.entries_) {
    index_.reserve(entries_.size());
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      index_.emplace(entry->first, entry);
    }
  }
  IndexedMap(IndexedMap&&) noexcept = default;
  IndexedMap& operator=(const IndexedMap& other) {
    if (this != &other) *this = IndexedMap(other);
    return *this;
  }
  IndexedMap& operator=(IndexedMap&&) noexcept = default;
  ~IndexedMap() = default;

  [[nodiscard]] Entries::const_iterator begin() const { return entries_.begin(); }
  [[nodiscard]] Entries::const_iterator end() const { return entries_.end(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }

  [[nodiscard]] Entries::const_iterator find(std::string_view key) const {
    const auto indexed = index_.find(key);
    return indexed == index_.end() ? end() : indexed->second;
  }
  [[nodiscard]] bool contains(std::string_view key) const { return index_.contains(key); }
  [[nodiscard]] const Value& at(std::string_view key) const { return index_.at(key)->second; }
  [[nodiscard]] Entries::const_iterator lower_bound(std::string_view key) const {
    return entries_.lower_bound(key);
  }

  Value& operator[](std::string_view key) {
    if (const auto indexed = index_.find(key); indexed != index_.end())
      return indexed->second->second;
    const auto entry = entries_.try_emplace(std::string(key)).first;
    index_.emplace(entry->first, entry);
    return entry->second;
  }
  void erase(std::string_view key) {
    if (const auto indexed = index_.extract(key)) entries_.erase(indexed.mapped());
  }

 private:
  Entries entries_;
  /// The keys point into `entries_`.
  absl::flat_hash_map<std::string_view, typename Entries::iterator> index_;
};

}  // namespace blobpool
