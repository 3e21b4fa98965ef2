#pragma once

#include "filesystem/journal/journal.h"

namespace blobpool::filesystem {

/// A std::map of plain data that the next process continues with. An entry counts as changed when a
/// mutable reference to it is taken, so do not keep one across a suspension.
template <typename Key, typename Value>
class JournaledMap final : public JournalSection {
  using Map = std::map<Key, Value, std::less<>>;

 public:
  using const_iterator = Map::const_iterator;  // NOLINT(readability-identifier-naming)

  JournaledMap(Journal& journal, std::string_view name) : JournalSection(journal, name) {
    for (auto&& entry : journal.list_saved_records<Key, Value>(name)) map_.insert(std::move(entry));
  }

  [[nodiscard]] const Map& get_map() const { return map_; }
  [[nodiscard]] auto begin() const { return map_.begin(); }
  [[nodiscard]] auto end() const { return map_.end(); }
  [[nodiscard]] bool empty() const { return map_.empty(); }
  [[nodiscard]] std::size_t size() const { return map_.size(); }
  [[nodiscard]] bool contains(const auto& key) const { return map_.contains(key); }
  [[nodiscard]] auto find(const auto& key) const { return map_.find(key); }
  [[nodiscard]] const Value& at(const Key& key) const { return map_.at(key); }

  auto find(const auto& key) {
    const auto entry = map_.find(key);
    if (entry != map_.end()) mark_changed(entry->first);
    return entry;
  }
  Value& at(const Key& key) { return map_.at(mark_changed(key)); }
  Value& operator[](const Key& key) { return map_[mark_changed(key)]; }
  auto try_emplace(const Key& key, auto&&... arguments) {
    return map_.try_emplace(mark_changed(key), std::forward<decltype(arguments)>(arguments)...);
  }
  auto extract(const Key& key) { return map_.extract(contains(key) ? mark_changed(key) : key); }
  std::size_t erase(const Key& key) { return extract(key) ? 1 : 0; }
  void erase(const_iterator entry) { extract(entry->first); }
  void erase_if(const auto& predicate) {
    for (auto entry = begin(); entry != end();) {
      if (const auto current = entry++; predicate(*current)) erase(current);
    }
  }

  void write_changes() override {
    for (const Key& key : changed_keys_) {
      const auto entry = map_.find(key);
      entry == map_.end() ? erase_record(key) : write_record(key, entry->second);
    }
    changed_keys_.clear();
    if (changed_keys_.capacity() > kMaxRetainedKeyCount) changed_keys_.shrink_to_fit();
  }
  void mark_all_changed() override {
    for (const auto& [key, value] : map_) mark_changed(key);
  }

 private:
  static constexpr std::size_t kMaxRetainedKeyCount = 1024;

  const Key& mark_changed(const Key& key) {
    if (changed_keys_.empty() || changed_keys_.back() != key) changed_keys_.push_back(key);
    request_flush();
    return changed_keys_.back();
  }

  Map map_;
  std::vector<Key> changed_keys_;
};

/// The same for one small value.
template <typename Value>
class Journaled {
 public:
  Journaled(Journal& journal, std::string_view name, Value initial = {})
      : map_(journal, name), value_(map_.try_emplace({}, std::move(initial)).first->second) {}

  const Value& operator*() const { return value_; }
  const Value* operator->() const { return &value_; }
  Value& get_mutable() { return map_.at({}); }

 private:
  JournaledMap<std::monostate, Value> map_;
  const Value& value_;
};

}  // namespace blobpool::filesystem
