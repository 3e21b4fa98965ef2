#include "load_generator/part_registry.h"

namespace blobpool::bench {
namespace {

/// The bounds on a table's totals. They differ if a write had an unknown outcome.
struct TableBounds {
  api::TableDocument lower;
  api::TableDocument upper;
  api::TableDocument actual;

  [[nodiscard]] bool is_satisfied() const {
    return lower.part_count <= actual.part_count && actual.part_count <= upper.part_count &&
           lower.bytes <= actual.bytes && actual.bytes <= upper.bytes;
  }
};

void add_part(api::TableDocument& table, const TrackedPart& part) {
  ++table.part_count;
  table.bytes += part.content.size;
}

}  // namespace

void PartRegistry::record_insert_acknowledged(const PartHandle& part, bool is_readable) {
  acknowledged_by_table_[part->name.table].push_back(part);
  if (is_readable) readable_parts_.push_back(part);
}

std::vector<PartHandle> PartRegistry::take_oldest_parts(const std::string& table,
                                                        std::size_t count) {
  std::vector<PartHandle> taken;
  const auto entry = acknowledged_by_table_.find(table);
  if (entry == acknowledged_by_table_.end() || entry->second.size() < count) return taken;
  std::deque<PartHandle>& parts = entry->second;
  while (taken.size() < count) {
    parts.front()->is_removal_sent = true;
    taken.push_back(std::move(parts.front()));
    parts.pop_front();
  }
  return taken;
}

PartHandle PartRegistry::choose_readable_part(RandomGenerator& random) {
  while (!readable_parts_.empty()) {
    PartHandle& part = readable_parts_[random.generate_below(readable_parts_.size())];
    if (!part->is_removal_sent) return part;
    std::swap(part, readable_parts_.back());
    readable_parts_.pop_back();
  }
  return nullptr;
}

std::vector<std::string> PartRegistry::find_contradictions(
    const std::vector<api::TableDocument>& listing, std::optional<std::size_t> writer_index) const {
  absl::btree_map<std::string_view, TableBounds> tables;
  for (const PartHandle& part : all_parts_) {
    if (writer_index && part->writer_index != *writer_index) continue;
    TableBounds& bounds = tables[part->name.table];
    if (!part->is_removal_acknowledged) add_part(bounds.upper, *part);
    if (!part->position.empty() && !part->is_removal_sent) add_part(bounds.lower, *part);
  }
  for (const api::TableDocument& table : listing) {
    if (const auto found = tables.find(table.name); found != tables.end()) {
      found->second.actual = table;
    }
  }
  std::vector<std::string> contradictions;
  for (const auto& [name, bounds] : tables) {
    if (bounds.is_satisfied()) continue;
    contradictions.push_back(
        fmt::format("table={} has part_count={} bytes={}, expected part_count={}..{} bytes={}..{}",
                    name, bounds.actual.part_count, bounds.actual.bytes, bounds.lower.part_count,
                    bounds.upper.part_count, bounds.lower.bytes, bounds.upper.bytes));
  }
  return contradictions;
}

std::vector<PartHandle> PartRegistry::list_remaining_parts() const {
  std::vector<PartHandle> parts = all_parts_;
  std::erase_if(parts, [](const PartHandle& part) { return part->is_removal_acknowledged; });
  return parts;
}

}  // namespace blobpool::bench
