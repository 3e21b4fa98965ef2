#include "filesystem/tree/ref_index.h"

namespace blobpool::filesystem {

Node* RefIndex::find_node(const RefName& name) const {
  const auto table = tables_.find(name.first);
  if (table == tables_.end()) return nullptr;
  const auto entry = table->second.find(name.second);
  return entry == table->second.end() ? nullptr : entry->second;
}

std::size_t RefIndex::count_refs(const std::string& table) const {
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? 0 : entry->second.size();
}

void RefIndex::bind_ref(Node& node, BoundRef ref) {
  unbind_ref(node);
  if (Node* previous = find_node(ref.get_name())) unbind_ref(*previous);
  node.ref = std::make_unique<BoundRef>(std::move(ref));
  node.mark_changed();
  tables_[node.ref->get_table()].emplace(node.ref->get_part_name(), &node);
}

void RefIndex::unbind_ref(Node& node) {
  if (!node.ref) return;
  const auto table = tables_.find(node.ref->get_table());
  BLOBPOOL_ASSERT(table != tables_.end() && table->second.erase(node.ref->get_part_name()) == 1);
  if (table->second.empty()) tables_.erase(table);
  node.ref.reset();
  node.mark_changed();
}

}  // namespace blobpool::filesystem
