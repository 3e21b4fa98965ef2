// The part of FeedApplier that gives a part the version that another interface has committed.
//
// An open file that the new version has not changed keeps its inode and its unflushed writes. Only
// the manifests tell which files those are, so the replacement is deferred until they are read.

#include <absl/strings/str_join.h>

#include "blobpool/part_comparison.h"
#include "filesystem/commit/feed_applier.h"
#include "filesystem/store_retry.h"
#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

bool may_have_writer(Node& part) {
  bool is_found = false;
  part.visit_subtree([&](const Node& inner) {
    is_found = is_found || (inner.content && inner.open_count > inner.min_reader_count);
    return !is_found;
  });
  return is_found;
}

/// Puts the removed `file` in the position of `successor`. That is the node of a new version, with
/// the bytes that `file` has in `previous_part`.
void relink_file(Tree& tree, Journal& journal, const NodePointer& file, Node& successor,
                 const std::shared_ptr<StoredPart>& previous_part, const std::string& path) {
  const std::uint64_t size = successor.content->get_size();
  const FileContent base(StoredFile{previous_part, path, size});
  const StoredFile stored{successor.get_ref_root().version->get_stored_part(), path, size};
  file->content->rebase_extents(base, stored);
  journal.mark_changed(file->content.get());
  if (file->has_unflushed_writes) {
    file->flushed = {std::make_shared<FileContent>(stored), successor.metadata.modified_at};
  } else {
    file->metadata = successor.metadata;
    file->has_explicit_metadata = successor.has_explicit_metadata;
  }
  Node& directory = *successor.parent;
  tree.remove_node(successor);
  Tree::link_node(directory, auto(file->name), file);
}

}  // namespace

bool FeedApplier::replace_part(Node& node, const VisibleChange& change) {
  if (change.is_dropped || node.role != DirectoryRole::part || state_.policies.is_engine_node(node))
    return false;
  const RefAttributes attributes = decode_attributes(change.part->get_info());
  const std::optional<RefPath> path = state_.policies.find_ref_path(change);
  if (!attributes.metadata.is_directory() || attributes.is_marker || !path ||
      state_.tree.find_path(split_path(path->path)) != &node) {
    return false;
  }
  if (!change.is_own || node.is_followed || !node.ref->get_version()->get_stored_part() ||
      state_.tree.get_dirty_nodes().contains(node.inode) || !may_have_writer(node)) {
    install_version(node, change, std::nullopt);
    return true;
  }
  DeferredReplacement& replacement = deferred_replacements_[node.ref->get_name()];
  if (!replacement.part) replacement.number = ++deferred_replacement_count_;
  replacement.part = change.part;
  context_.runtime.spawn(finish_replacement(node.shared_from_this(), change));
  return true;
}

Task<> FeedApplier::finish_replacement(NodePointer node, VisibleChange change) {
  const RefName name(change.part->get_table(), change.part->get_info().name);
  const auto is_latest_change = [&] {
    const auto entry = deferred_replacements_.find(name);
    return entry != deferred_replacements_.end() && entry->second.part == change.part;
  };
  const auto compare_versions = [&]() -> Task<Result<std::optional<VersionComparison>>> {
    if (!is_latest_change() || !node->ref) co_return std::nullopt;
    VersionComparison comparison;
    CO_ASSIGN_OR_RETURN(comparison.equal_paths,
                        co_await list_equal_files(
                            node->ref->get_version()->get_stored_part()->handle, change.part));
    CO_ASSIGN_OR_RETURN(comparison.listing, co_await read_part_listing(change.part));
    co_return comparison;
  };
  auto comparison =
      co_await retry_through_outages(context_.runtime, "mount_read_failed", compare_versions);
  // The error is transient only if the member is stopping. Its next process repeats the change.
  if (!is_latest_change() || (!comparison && comparison.error().is_transient())) co_return;
  if (node->is_linked() && node->ref)
    install_version(*node, change, std::move(comparison).value_or(std::nullopt));
  remove_deferred_replacement(name);
}

void FeedApplier::remove_deferred_replacement(const RefName& name) {
  if (deferred_replacements_.erase(name) > 0) replacement_finished_.notify_all();
}

void FeedApplier::install_version(Node& part, const VisibleChange& change,
                                  const std::optional<VersionComparison>& comparison) {
  remove_deferred_replacement(part.ref->get_name());
  Tree& tree = state_.tree;
  const int write_error = record_discarded_changes(part);
  if (!part.is_followed) own_removal_time_.get_mutable() = context_.runtime.get_time();
  std::vector<NodePointer> files;
  std::map<std::string, NodePointer> open_files;
  const std::size_t depth = part.get_path().size();
  part.visit_subtree([&](Node& inner) {
    if (inner.is_directory()) return true;
    files.push_back(inner.shared_from_this());
    if (inner.open_count == 0) return false;
    const Path path = inner.get_path();
    open_files.emplace(absl::StrJoin(std::span(path).subspan(depth), "/"), files.back());
    return false;
  });

  const std::shared_ptr<StoredPart> previous_part = part.ref->get_version()->get_stored_part();
  const RefAttributes attributes = decode_attributes(change.part->get_info());
  tree.unload_part(part, &Node::is_directory);
  part.metadata = attributes.metadata;
  part.version = std::make_shared<PartVersion>(context_, change.part);
  part.upload.reset();
  part.is_followed = !change.is_own;
  state_.refs.bind_ref(part, {change.part, part.version});

  if (comparison) {
    add_part_entries(tree, part, comparison->listing.files,
                     comparison->listing.metadata_text.get_view());
    // An ordinary file of that name makes the part read-only.
    if (part.find_child(kMetadataFileName) != nullptr) open_files.clear();
    for (const auto& [path, file] : open_files) {
      if (!comparison->equal_paths.contains(path)) continue;
      Path names = part.get_path();
      names.append_range(split_path(path));
      Node* successor = tree.find_path(names);
      if (successor != nullptr && successor->metadata.type == NodeType::file)
        relink_file(tree, context_.journal, file, *successor, previous_part, path);
    }
    state_.loader.record_part(part);
  }
  for (const NodePointer& file : files) {
    if (file->is_linked()) continue;
    file->is_superseded = true;
    if (write_error != 0) file->write_error = write_error;
    if (!change.is_own) continue;
    file->former_part = part.inode;
    if (file->has_unflushed_writes) state_.parts_with_lost_writes.insert(part.inode);
  }
}

Task<Status> FeedApplier::wait_for_replacements(std::string table, TimePoint deadline) {
  const auto is_applied = [&, count = deferred_replacement_count_] {
    return std::ranges::none_of(deferred_replacements_, [&](const auto& entry) {
      return entry.first.first == table && entry.second.number <= count;
    });
  };
  if (co_await replacement_finished_.wait_until(is_applied, deadline)) co_return Status();
  co_return make_error(ErrorCode::storage_unavailable,
                       "the manifest of a replaced part of table={} has not been read yet", table);
}

}  // namespace blobpool::filesystem
