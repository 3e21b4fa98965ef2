#include "filesystem/tree/node.h"

#include "filesystem/tree/part_image.h"

namespace blobpool::filesystem {

Node* Node::find_child(std::string_view child_name) const {
  const auto entry = children.find(child_name);
  return entry == children.end() ? nullptr : entry->second.get();
}

Node& Node::get_ref_root() {
  for (Node* node = this; node != nullptr; node = node->parent) {
    if (node->role != DirectoryRole::plain) return *node;
  }
  return *this;
}

Path Node::get_path() const {
  std::size_t depth = 0;
  for (const Node* node = this; node->parent != nullptr; node = node->parent) ++depth;
  Path path(depth);
  for (const Node* node = this; node->parent != nullptr; node = node->parent)
    path[--depth] = node->name;
  return path;
}

int Node::find_write_error() {
  int error_number = 0;
  visit_subtree([&](const Node& inner) {
    if (error_number == 0) error_number = inner.write_error;
    return error_number == 0;
  });
  return error_number;
}

FileContent& Node::get_mutable_content() {
  if (content.use_count() > 1) content = std::make_shared<FileContent>(*content);
  has_changed_content = true;
  mark_changed();
  return *content;
}

void Node::invalidate_image() {
  if (const std::shared_ptr<PartImage> current = std::exchange(image, {}).lock()) {
    const std::scoped_lock lock(current->mutex);
    current->is_current = false;
  }
}

void Node::mark_changed() {
  invalidate_image();
  if (ChangedNodes* list = std::exchange(changed_nodes, nullptr)) {
    list->nodes.push_back(shared_from_this());
    list->notify_change();
  }
}

}  // namespace blobpool::filesystem
