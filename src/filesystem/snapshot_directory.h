#pragma once

#include "filesystem/tree/tree.h"

namespace blobpool::filesystem {

/// Fills kSnapshotDirectory/SNAPSHOT/TABLE on demand.
class SnapshotDirectory {
 public:
  SnapshotDirectory(UploadContext& context, Tree& tree);

  /// True for that directory, and for those of its snapshots and their tables.
  [[nodiscard]] bool is_responsible_for(const Node& directory) const;
  /// Makes the entries of such a directory current. Waits through outages.
  Task<FileStatus> load_entries(NodePointer directory);

 private:
  Task<Status> load_snapshots();
  Task<Status> load_tables(Node& snapshot);
  Task<Status> load_parts(Node& table);

  UploadContext& context_;
  Tree& tree_;
  Node& root_;
  /// Until when each table's listing is used without a check.
  std::map<Inode, TimePoint> expiry_times_;
  JournaledMap<Inode, std::uint64_t> listing_checksums_{context_.journal, "snapshot_listings"};
};

/// Returns nullptr unless `state` is the save_state() of a part in that directory.
std::shared_ptr<PartHandle> restore_snapshot_part(Member& member, std::string_view state);

}  // namespace blobpool::filesystem
