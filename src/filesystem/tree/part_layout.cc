#include "filesystem/tree/part_layout.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "format/object_part.h"

namespace blobpool::filesystem {
namespace {

void collect_files(const Node& directory, const std::string& prefix, std::vector<PartFile>& files,
                   std::string& metadata_text) {
  for (const auto& [name, child] : directory.children) {
    const std::string path = prefix + child->name;
    const Metadata& metadata = child->metadata;
    if (child->has_explicit_metadata || metadata.type == NodeType::symlink ||
        (child->is_directory() && child->children.empty())) {
      metadata_text += encode_metadata(metadata, path) + '\0';
    }
    if (child->is_directory()) {
      collect_files(*child, path + "/", files, metadata_text);
    } else {
      files.push_back({path, child->get_flushed_content()});
    }
  }
}

/// Returns the entry `path` of `part`, which it creates if it is absent. Returns nullptr for a path
/// that no file system can have.
Node* add_entry(Tree& tree, Node& part, std::string_view path, const Metadata& metadata) {
  const Path names = split_path(path);
  Node* parent = tree.add_parent_directories(part, names, part.metadata.modified_at);
  if (parent == nullptr) return nullptr;
  Node* existing = parent->find_child(names.back());
  return existing != nullptr ? existing : &tree.add_node(*parent, names.back(), metadata);
}

}  // namespace

std::shared_ptr<PartVersion> get_current_version(UploadContext& context, Node& ref_root) {
  if (ref_root.version) return ref_root.version;
  BLOBPOOL_ASSERT(ref_root.is_loaded);
  std::vector<PartFile> files;
  if (ref_root.role == DirectoryRole::plain) {
    files.emplace_back(std::string(kObjectPath), ref_root.content
                                                     ? ref_root.get_flushed_content()
                                                     : std::make_shared<FileContent>());
  } else {
    std::string metadata_text;
    collect_files(ref_root, "", files, metadata_text);
    if (!metadata_text.empty()) {
      files.emplace_back(std::string(kMetadataFileName),
                         std::make_shared<FileContent>(std::move(metadata_text)));
    }
  }
  ref_root.version = std::make_shared<PartVersion>(context, std::move(files),
                                                   std::exchange(ref_root.upload, nullptr));
  ref_root.mark_changed();
  return ref_root.version;
}

SuccessorFiles list_file_contents(Node& ref_root) {
  SuccessorFiles files;
  const std::size_t depth = ref_root.get_path().size();
  ref_root.visit_subtree([&](const Node& node) {
    if (!node.content) return node.role != DirectoryRole::plain || &node != &ref_root;
    const Path names = node.get_path();
    const std::string path = &node == &ref_root
                                 ? std::string(kObjectPath)
                                 : absl::StrJoin(std::span(names).subspan(depth), "/");
    files.emplace(path, node.content);
    if (node.flushed.content) files.emplace(path, node.flushed.content);
    return false;
  });
  return files;
}

void add_part_entries(Tree& tree, Node& part, const std::vector<FileInfo>& files,
                      std::string_view metadata_text) {
  const FileTime time = part.metadata.modified_at;
  // The directories that the part has kept can be those of a previous version.
  part.visit_subtree([&](Node& directory) {
    if (&directory == &part) return true;
    directory.metadata = {NodeType::directory, kDefaultDirectoryMode, time};
    directory.has_explicit_metadata = false;
    directory.mark_changed();
    return true;
  });
  auto [reserved_inode, reserved_count] = part.entry_inodes;
  BLOBPOOL_ASSERT(reserved_count == 0 || reserved_count == files.size());
  for (const FileInfo& file : files) {
    Node* node = reserved_count > 0
                     ? &tree.add_node(part, file.path, {.modified_at = time}, reserved_inode++)
                     : add_entry(tree, part, file.path, {.modified_at = time});
    if (node == nullptr) {
      node = &tree.add_node(part, file.path, {.modified_at = time});
      node->is_listed = false;
    } else if (node->is_directory()) {
      tree.remove_node(*node);
      node = add_entry(tree, part, file.path, {.modified_at = time});
    }
    *node->content = FileContent(StoredFile{part.version->get_stored_part(), file.path, file.size});
  }
  for (const std::string_view record : absl::StrSplit(metadata_text, '\0', absl::SkipEmpty())) {
    const auto decoded = decode_metadata(record);
    if (!decoded) continue;
    const auto& [metadata, path] = *decoded;
    // A mutation through another interface can have removed the file.
    if (!metadata.is_directory() && !std::ranges::binary_search(files, path, {}, &FileInfo::path))
      continue;
    Node* node = add_entry(tree, part, path, metadata);
    if (node == nullptr || node->is_directory() != metadata.is_directory()) continue;
    node->metadata = metadata;
    node->has_explicit_metadata = true;
  }
  tree.prune_leaves(part,
                    [](const Node& leaf) { return leaf.content || leaf.has_explicit_metadata; });
  part.is_loaded = true;
  part.mark_changed();
}

Node& add_stored_node(Tree& tree, Node& parent, std::string_view name, const RefValue& value) {
  const RefAttributes& attributes = value.attributes;
  Node& node = tree.add_node(parent, name, attributes.metadata);
  node.version = value.version;
  node.has_explicit_metadata = true;
  if (node.is_directory() && !attributes.is_marker) {
    node.role = DirectoryRole::part;
    node.is_loaded = false;
  } else if (!node.is_directory()) {
    const std::shared_ptr<StoredPart>& part = value.version->get_stored_part();
    *node.content = attributes.inline_content
                        ? FileContent(*attributes.inline_content)
                        : FileContent(StoredFile{part, std::string(kObjectPath),
                                                 part->handle->get_info().byte_count});
  }
  return node;
}

}  // namespace blobpool::filesystem
