#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>

#include "filesystem/tree/node.h"

namespace blobpool::filesystem {

/// Which node has which ref. Invariant: find_node(name)->ref has that name, and no other node has
/// a ref.
class RefIndex {
 public:
  [[nodiscard]] Node* find_node(const RefName& name) const;
  [[nodiscard]] std::size_t count_refs(const std::string& table) const;

  /// Replaces the ref of `node`, and takes the name from any other node.
  void bind_ref(Node& node, BoundRef ref);
  void unbind_ref(Node& node);

 private:
  /// A key is a view of the name in the node's ref.
  std::map<std::string, absl::btree_map<std::string_view, Node*>> tables_;
};

}  // namespace blobpool::filesystem
