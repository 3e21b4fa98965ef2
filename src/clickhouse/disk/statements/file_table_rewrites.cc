#include "clickhouse/disk/statements/file_table_rewrites.h"

#include "clickhouse/disk/file_engines.h"

namespace blobpool::clickhouse {

bool FileTableRewrites::is_data_file(const Node& file) {
  if (file.is_directory() || !file.ref) return false;
  if (file.parent->find_child(kLogSizesFile) != nullptr) return file.name != kLogSizesFile;
  return is_set_file_name(file.name) && file.parent->find_child(kSetStagingDirectory) != nullptr;
}

void FileTableRewrites::add_removal(Node& file) {
  CommitGroupId& group = groups_by_directory_[file.parent->inode];
  if (group == kNoCommitGroup) group = groups_.allocate_id();
  groups_.add_removal(group, file);
}

bool FileTableRewrites::observe_removal(const Node& node) {
  return complete_group(node.name == kLogSizesFile ? *node.parent : node);
}

// An INSERT renames a file that already has its number.
bool FileTableRewrites::observe_rename(const CompletedRename& rename) {
  return !is_set_file_name(rename.old_name) && complete_group(*rename.node.parent);
}

bool FileTableRewrites::complete_group(const Node& directory) {
  const auto group = groups_by_directory_.extract(directory.inode);
  if (group) groups_.end_group(group.mapped(), GroupOutcome::complete);
  return !group.empty();
}

}  // namespace blobpool::clickhouse
