#include "fuse/directory_listings.h"

#include <algorithm>
#include <ranges>

namespace blobpool::fuse {
namespace {

// An entry with a typical name, and its copies in the journal.
constexpr std::uint64_t kMemoryPerEntry = 128;

// Each reply takes the current attributes from the tree.
bool is_same_entry(const filesystem::DirectoryEntry& left,
                   const filesystem::DirectoryEntry& right) {
  return left.status.inode == right.status.inode && left.name == right.name;
}

}  // namespace

DirectoryListings::DirectoryListings(filesystem::Journal& journal, std::uint64_t memory_budget)
    : memory_budget_(memory_budget),
      listings_(journal, "listings"),
      ids_by_handle_(journal, "listing_ids") {
  for (const auto& [handle, id] : ids_by_handle_) ++handle_counts_[id];
}

const DirectoryListings::Entries* DirectoryListings::find_listing(std::uint64_t handle) const {
  return ids_by_handle_.contains(handle) ? &listings_.at(ids_by_handle_.at(handle)) : nullptr;
}

filesystem::FileStatus DirectoryListings::set_listing(std::uint64_t handle,
                                                      filesystem::Inode directory, Entries entries,
                                                      bool is_refusable) {
  remove_listing(handle);
  ListingId id{directory, 0};
  const auto& listings = listings_.get_map();
  const auto next = listings.lower_bound(ListingId(directory + 1, 0));
  if (next != listings.begin() && std::prev(next)->first.first == directory) {
    const auto& [newest_id, newest_entries] = *std::prev(next);
    id = newest_id;
    if (!std::ranges::equal(entries, newest_entries, is_same_entry)) {
      if (is_refusable && compute_budgeted_size() > memory_budget_)
        return filesystem::make_errno(ENOMEM);
      ++id.second;
    }
  }
  if (handle_counts_[id]++ == 0) listings_[id] = std::move(entries);
  ids_by_handle_[handle] = id;
  return {};
}

void DirectoryListings::remove_listing(std::uint64_t handle) {
  const auto id = ids_by_handle_.extract(handle);
  if (!id || --handle_counts_.at(id.mapped()) > 0) return;
  handle_counts_.erase(id.mapped());
  listings_.erase(id.mapped());
}

std::uint64_t DirectoryListings::compute_budgeted_size() const {
  std::uint64_t entry_count = 0;
  filesystem::Inode previous_directory = 0;
  for (const auto& [id, entries] : listings_) {
    if (std::exchange(previous_directory, id.first) == id.first) entry_count += entries.size();
  }
  return entry_count * kMemoryPerEntry;
}

}  // namespace blobpool::fuse
