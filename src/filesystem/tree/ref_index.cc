#include "filesystem/tree/ref_index.h"

namespace blobpool::filesystem {

Node* RefIndex::find_node(const RefName& name) const {
  const auto table = tables_.find(name.first);
  if (table == tables_.end()) return nullptr;
  const auto entry = table->second.find(name.second);
  return entry == table->second.end() ? nullptr : entry->second;
}

void RefIndex::bind_ref(Node& node, BoundRef ref) {
  unbind_ref(node);
  if (Node* previous = find_node(ref.name)) unbind_ref(*previous);
  node.ref = std::make_unique<BoundRef>(std::move(ref));
  tables_[node.ref->name.first].emplace(node.ref->name.second, &node);
}

void RefIndex::unbind_ref(Node& node) {
  if (!node.ref) return;
  const auto table = tables_.find(node.ref->name.first);
  BLOBPOOL_ASSERT(table != tables_.end() && table->second.erase(node.ref->name.second) == 1);
  if (table->second.empty()) tables_.erase(table);
  node.ref.reset();
}

}  // namespace blobpool::filesystem
