#include "clickhouse/reconciler/load_queue.h"

#include <algorithm>
#include <ranges>

namespace blobpool::clickhouse {

void LoadQueue::add_load(const std::string& table, LoadPriority priority) {
  const auto entry = priorities_.find(table);
  if (entry != priorities_.end() && get_size_class(entry->second).running_tables.contains(table))
    return;
  remove_load(table);
  priorities_[table] = priority;
  get_size_class(priority).waiting_loads.emplace(priority, table);
}

void LoadQueue::remove_load(const std::string& table) {
  const auto entry = priorities_.extract(table);
  if (!entry) return;
  SizeClass& size_class = get_size_class(entry.mapped());
  size_class.waiting_loads.erase({entry.mapped(), table});
  if (size_class.running_tables.erase(table) > 0)
    size_class.running_part_count -= entry.mapped().part_count;
}

bool LoadQueue::is_deferred(const SizeClass& size_class) const {
  const auto is_requested = [this](const std::string& table) {
    return !priorities_.at(table).is_unrequested;
  };
  return size_class.waiting_loads.begin()->first.is_unrequested &&
         !size_class.running_tables.empty() &&
         std::ranges::any_of(size_classes_.back().running_tables, is_requested);
}

std::vector<std::string> LoadQueue::admit_loads() {
  std::vector<std::string> tables;
  // The large class is first, because its loads can limit the small ones.
  for (SizeClass& size_class : size_classes_ | std::views::reverse) {
    while (!size_class.waiting_loads.empty() && !is_deferred(size_class) &&
           size_class.running_tables.size() < size_class.max_running_count &&
           size_class.running_part_count < size_class.max_part_count) {
      auto [priority, table] =
          size_class.waiting_loads.extract(size_class.waiting_loads.begin()).value();
      size_class.running_part_count += priority.part_count;
      size_class.running_tables.insert(table);
      tables.push_back(std::move(table));
    }
  }
  return tables;
}

}  // namespace blobpool::clickhouse
