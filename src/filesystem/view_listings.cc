#include "filesystem/view_listings.h"

namespace blobpool::filesystem {

std::vector<std::uint64_t> ViewListings::set_limits(std::vector<ListingLimit> limits) {
  std::vector<std::uint64_t> counts;
  for (ListingLimit& limit : limits) {
    Path path = split_path(limit.path);
    path.insert(path.begin(), kViewDirectory);
    const Node* directory = tree_.find_path(path);
    const bool is_loaded = directory != nullptr && load_counts_.contains(directory->inode);
    counts.push_back(is_loaded ? load_counts_.get_map().at(directory->inode) : 0);
    if (!is_loaded) continue;
    names_.erase(directory->inode);
    if (limit.load_count == counts.back()) names_[directory->inode] = std::move(limit.names);
  }
  return counts;
}

void ViewListings::observe_lookup(const Node& directory, std::string_view name) {
  if (name != kViewLoadFile || !directory.is_linked() || directory.parent == nullptr ||
      directory.parent->name != kViewParent || directory.get_path().front() != kViewDirectory) {
    return;
  }
  if (load_counts_.size() >= pruning_size_) remove_dropped_views();
  ++load_counts_[directory.inode];
  names_.erase(directory.inode);
}

void ViewListings::remove_dropped_views() {
  const auto is_dropped = [this](const auto& entry) { return !tree_.find_node(entry.first); };
  load_counts_.erase_if(is_dropped);
  std::erase_if(names_, is_dropped);
  pruning_size_ = 2 * load_counts_.size();
}

std::optional<std::vector<Node*>> ViewListings::find_limited_entries(const Node& directory) const {
  const auto names = names_.find(directory.inode);
  if (names == names_.end()) return std::nullopt;
  std::vector<Node*> entries;
  for (const std::string& name : names->second) {
    Node* entry = directory.find_child(name);
    if (entry != nullptr && entry->is_listed) entries.push_back(entry);
  }
  return entries;
}

}  // namespace blobpool::filesystem
