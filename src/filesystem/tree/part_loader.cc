#include "filesystem/tree/part_loader.h"

#include <absl/cleanup/cleanup.h>

#include "filesystem/store_retry.h"
#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

// A node with its content, extent and entries in two maps.
constexpr std::uint64_t kMemoryPerNode = 700;
// However large they are, this many recently used parts stay loaded.
constexpr std::uint64_t kMinLoadedPartCount = 64;
// 5,000 manifests a second, which one prefix of a bucket serves.
constexpr std::size_t kMaxConcurrentLoadCount = 160;
// About half as many manifests as the member keeps in memory are prefetched at a start.
constexpr std::uint64_t kNodesPerPrefetchedPart = 7;
// A table whose manifests exceed the cache has misses throughout its load.
constexpr Duration kPrefetchInterval = 60s;

/// Whether a call refers to `node`, besides its parent and the list of changed nodes.
bool is_held_by_call(const Node& node) {
  return node.weak_from_this().use_count() > (node.changed_nodes == nullptr ? 2 : 1);
}

}  // namespace

Task<Result<PartListing>> read_part_listing(std::shared_ptr<PartHandle> part) {
  CO_ASSIGN_OR_RETURN(const std::vector<FileInfo> files, co_await part->list_files());
  PartListing listing;
  for (const FileInfo& file : files) {
    if (file.path == kMetadataFileName) {
      CO_ASSIGN_OR_RETURN(const ByteChain text,
                          co_await part->read_file(file.path, {0, file.size}));
      listing.metadata_text = text.flatten();
      if (is_metadata_text(listing.metadata_text.get_view())) continue;
      listing.metadata_text = {};  // Another interface has stored an ordinary file with that name.
    }
    listing.files.push_back(file);
  }
  co_return listing;
}

PartLoader::PartLoader(Runtime& runtime, Tree& tree, std::uint64_t memory_limit)
    : runtime_(runtime),
      tree_(tree),
      max_node_count_(memory_limit / kMemoryPerNode),
      loaded_parts_(std::numeric_limits<std::uint64_t>::max()) {}

Task<FileStatus> PartLoader::load_part(NodePointer node) {
  node = node->get_ref_root().shared_from_this();
  Node& part = *node;
  if (part.is_loaded) {
    if (part.role == DirectoryRole::part && loaded_parts_.find_value(part.inode) == nullptr) {
      record_part(part);
    }
    co_return FileStatus();
  }
  const std::shared_ptr<StoredPart> stored = part.version->get_stored_part();
  // A part with an image has no metadata file.
  std::optional<std::vector<FileInfo>> files =
      part.entry_inodes.count > 0 ? stored->handle->find_cached_files() : std::nullopt;
  Result<PartListing> listing = PartListing{std::move(files).value_or(std::vector<FileInfo>())};
  if (listing->files.empty()) {
    listing = co_await retry_through_outages(runtime_, "mount_read_failed",
                                             [&] { return read_part_listing(stored->handle); });
  }
  if (!part.is_linked()) co_return make_errno(ESTALE);
  if (!listing) co_return make_errno(get_read_errno(listing.error()));
  if (part.is_loaded) co_return FileStatus();
  if (part.version->get_stored_part() != stored) co_return co_await load_part(std::move(node));
  add_part_entries(tree_, part, listing->files, listing->metadata_text.get_view());
  record_part(part);
  co_return FileStatus();
}

Task<FileStatus> PartLoader::load_subtree(NodePointer node) {
  ++subtree_load_count_;
  const absl::Cleanup end_load = [this] { --subtree_load_count_; };
  while (true) {
    const std::vector<NodePointer> parts = list_unloaded_parts(*node);
    if (parts.empty()) co_return FileStatus();
    FileStatus status;
    std::ignore = co_await run_in_parallel(
        runtime_, parts.size(), kMaxConcurrentLoadCount, [&](std::size_t index) -> Task<Status> {
          const FileStatus part_status = co_await load_part(parts[index]);
          if (status) status = part_status;
          co_return Status();
        });
    CO_RETURN_IF_ERROR(status);
  }
}

void PartLoader::start_prefetch(std::span<const NodePointer> parts) {
  std::vector<std::shared_ptr<PartHandle>> handles;
  for (const NodePointer& part : parts) {
    if (!part->is_loaded && part->is_listed && part->entry_inodes.count == 0)
      handles.push_back(part->version->get_stored_part()->handle);
  }
  if (!handles.empty()) runtime_.spawn(prefetch_parts(std::move(handles)));
}

void PartLoader::prefetch_smallest_directories(std::vector<NodePointer> parts) {
  std::erase_if(parts, [](const NodePointer& part) { return part->is_loaded; });
  std::ranges::stable_sort(parts, {},
                           [](const auto& part) { return part->parent->children.size(); });
  start_prefetch(
      std::span(parts).first(std::min(parts.size(), max_node_count_ / kNodesPerPrefetchedPart)));
}

void PartLoader::prefetch_directory(const Node& directory) {
  if (prefetch_times_.try_emplace(directory.inode, runtime_.get_time()).second)
    start_prefetch(std::vector(std::from_range, directory.children | std::views::values));
}

std::vector<NodePointer> PartLoader::list_unloaded_parts(Node& subtree) {
  std::vector<NodePointer> parts;
  subtree.visit_subtree([&](Node& inner) {
    if (!inner.is_loaded) parts.push_back(inner.shared_from_this());
    return inner.is_plain_directory();
  });
  return parts;
}

void PartLoader::record_part(Node& part) {
  std::uint64_t node_count = 0;
  part.visit_subtree([&](const Node& /*inner*/) { return ++node_count > 0; });
  loaded_parts_.insert_value(part.inode, {},
                             std::min(node_count, max_node_count_ / kMinLoadedPartCount));
  if (subtree_load_count_ > 0) return;
  loaded_parts_.shrink_to(max_node_count_, [this](Inode inode) { unload_part(inode); });
}

// A part that is in use is recorded again by its next lookup or commit.
void PartLoader::unload_part(Inode inode) {
  const NodePointer part = tree_.find_node(inode).value_or(nullptr);
  if (!part || part->role != DirectoryRole::part) return;
  bool is_in_use = !part->version || !part->version->get_stored_part();
  part->visit_subtree([&](const Node& inner) {
    // The next load would give the inode of a held node to a second one.
    is_in_use = is_in_use || inner.open_count > 0 ||
                (part->entry_inodes.count > 0 && &inner != part.get() && is_held_by_call(inner));
    return !is_in_use;
  });
  if (is_in_use) return;
  runtime_.record_probe("mount_part_unloaded");
  tree_.unload_part(*part, &Node::is_directory);
  if (!part->children.empty()) unload_times_[inode] = runtime_.get_time();
}

void PartLoader::remove_expired_directories() {
  const TimePoint now = runtime_.get_time();
  std::erase_if(prefetch_times_,
                [&](const auto& entry) { return now >= entry.second + kPrefetchInterval; });
  std::erase_if(unload_times_, [&](const auto& entry) {
    const auto& [inode, unload_time] = entry;
    if (now < unload_time + kDirectoryRetentionTime) return false;
    const NodePointer part = tree_.find_node(inode).value_or(nullptr);
    if (part && !part->is_loaded) tree_.unload_part(*part, &Node::was_working_directory);
    return true;
  });
}

}  // namespace blobpool::filesystem
