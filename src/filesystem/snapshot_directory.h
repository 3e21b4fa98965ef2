#pragma once

#include "filesystem/tree/tree.h"

namespace blobpool::filesystem {

/// Fills kSnapshotDirectory/SNAPSHOT/TABLE on demand.
class SnapshotDirectory {
 public:
  SnapshotDirectory(UploadContext& context, Tree& tree);

  /// Returns the directory of the snapshot's table that `node` is in, or `node` itself if it is
  /// above those. Returns nullptr outside kSnapshotDirectory.
  [[nodiscard]] Node* find_listed_directory(Node& node) const;
  /// Makes the entries of such a directory as new as FeedProgress::snapshot_change_count
  /// `change_count`. Waits through outages.
  Task<FileStatus> load_entries(NodePointer directory, std::uint64_t change_count);

 private:
  Task<Status> load_snapshots();
  Task<Status> load_tables(Node& snapshot);
  Task<Status> load_parts(Node& table, std::uint64_t change_count);

  UploadContext& context_;
  Tree& tree_;
  Node& root_;
  /// The `change_count` of each table's listing.
  std::map<Inode, std::uint64_t> listed_change_counts_;
  JournaledMap<Inode, std::uint64_t> listing_checksums_{context_.journal, "snapshot_listings"};
};

/// Returns nullptr unless `state` is the save_state() of a part in that directory.
std::shared_ptr<PartHandle> restore_snapshot_part(Member& member, std::string_view state);

}  // namespace blobpool::filesystem
