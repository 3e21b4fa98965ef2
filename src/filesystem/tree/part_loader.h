#pragma once

#include "base/lru_cache.h"
#include "filesystem/tree/tree.h"

namespace blobpool::filesystem {

/// The arguments of add_part_entries().
struct PartListing {
  std::vector<FileInfo> files;
  Bytes metadata_text;
};

Task<Result<PartListing>> read_part_listing(std::shared_ptr<PartHandle> part);

/// Creates the nodes inside a committed part on first use, and removes those of the least recently
/// used parts. The kernel looks a path up again after the ESTALE of a removed node.
class PartLoader {
 public:
  PartLoader(Runtime& runtime, Tree& tree, std::uint64_t memory_limit);

  /// Loads the ref root of `node`, and waits through outages. Fails with EIO if the part is
  /// damaged, and with ESTALE if it is removed meanwhile.
  Task<FileStatus> load_part(NodePointer node);
  /// Loads every part in the subtree of `node`. They stay loaded until the caller suspends.
  Task<FileStatus> load_subtree(NodePointer node);
  /// Begins to cache the manifests of some of `parts`, from the smallest directories.
  void prefetch_smallest_directories(std::vector<NodePointer> parts);
  /// The same for all parts in `directory` that no engine has listed, unless that was done
  /// recently.
  void prefetch_directory(const Node& directory);
  static std::vector<NodePointer> list_unloaded_parts(Node& subtree);
  /// Accounts for the nodes of a part that has just been loaded or committed.
  void record_part(Node& part);
  /// An unloaded part keeps its directories while the kernel may use them. Call it regularly.
  void remove_expired_directories();

 private:
  void start_prefetch(std::span<const NodePointer> parts);
  void unload_part(Inode inode);

  Runtime& runtime_;
  Tree& tree_;
  std::uint64_t max_node_count_;
  LruCache<Inode, std::monostate> loaded_parts_;
  std::map<Inode, TimePoint> unload_times_;
  /// By directory.
  std::map<Inode, TimePoint> prefetch_times_;
  std::size_t subtree_load_count_ = 0;
};

}  // namespace blobpool::filesystem
