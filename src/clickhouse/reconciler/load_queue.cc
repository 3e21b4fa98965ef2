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
  size_class.running_tables.erase(table);
}

std::vector<std::string> LoadQueue::admit_loads() {
  std::vector<std::string> tables;
  for (auto& [max_running_count, waiting_loads, running_tables] : size_classes_) {
    while (!waiting_loads.empty() && running_tables.size() < max_running_count) {
      tables.push_back(waiting_loads.extract(waiting_loads.begin()).value().second);
      running_tables.insert(tables.back());
    }
  }
  return tables;
}

}  // namespace blobpool::clickhouse
