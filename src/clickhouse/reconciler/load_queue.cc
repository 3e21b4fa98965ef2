#include "clickhouse/reconciler/load_queue.h"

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

std::vector<std::string> LoadQueue::admit_loads() {
  std::vector<std::string> tables;
  for (SizeClass& size_class : size_classes_) {
    while (!size_class.waiting_loads.empty() &&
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
