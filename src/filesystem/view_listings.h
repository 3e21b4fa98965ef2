#pragma once

#include "filesystem/journal/journaled_map.h"
#include "filesystem/tree/tree.h"
#include "filesystem/view_host.h"

namespace blobpool::filesystem {

/// The ListingLimit of each view.
class ViewListings {
 public:
  ViewListings(Journal& journal, Tree& tree)
      : tree_(tree), load_counts_(journal, "view_load_counts") {}

  /// See ViewHost::limit_view_listings().
  std::vector<std::uint64_t> set_limits(std::vector<ListingLimit> limits);
  void observe_lookup(const Node& directory, std::string_view name);
  /// Returns the entries that a listing of `directory` has, or nullopt if it has no limit.
  [[nodiscard]] std::optional<std::vector<Node*>> find_limited_entries(const Node& directory) const;

 private:
  void remove_dropped_views();

  Tree& tree_;
  /// Both are by the view's directory.
  JournaledMap<Inode, std::uint64_t> load_counts_;
  std::map<Inode, std::vector<std::string>> names_;
  /// The size of `load_counts_` at which it is next pruned.
  std::size_t pruning_size_ = 0;
};

}  // namespace blobpool::filesystem
