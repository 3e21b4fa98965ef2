#pragma once

#include <map>

#include "filesystem/calls/call_types.h"
#include "filesystem/journal/journaled_map.h"

namespace blobpool::fuse {

/// The listings of the open directory streams. Streams that have seen the same entries share one.
///
/// One listing of a directory is smaller than its nodes. Its further ones count against a budget.
class DirectoryListings {
 public:
  using Entries = std::vector<filesystem::DirectoryEntry>;

  DirectoryListings(filesystem::Journal& journal, std::uint64_t memory_budget);

  /// Returns nullptr if the stream `handle` has no listing.
  [[nodiscard]] const Entries* find_listing(std::uint64_t handle) const;
  /// Fails with ENOMEM if that needs a further listing, the budget is used up, and `is_refusable`.
  filesystem::FileStatus set_listing(std::uint64_t handle, filesystem::Inode directory,
                                     Entries entries, bool is_refusable);
  void remove_listing(std::uint64_t handle);

 private:
  /// The directory, and a number that is unique in it.
  using ListingId = std::pair<filesystem::Inode, std::uint64_t>;

  /// The memory of all listings but the first of each directory.
  [[nodiscard]] std::uint64_t compute_budgeted_size() const;

  std::uint64_t memory_budget_;
  filesystem::JournaledMap<ListingId, Entries> listings_;
  filesystem::JournaledMap<std::uint64_t, ListingId> ids_by_handle_;
  std::map<ListingId, std::size_t> handle_counts_;
};

}  // namespace blobpool::fuse
