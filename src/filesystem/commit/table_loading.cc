// The part of FeedApplier that evicts and loads tables.
//
// The tree evicts a table before the feed does, and loads it with the feed's batch. So a table that
// is loaded in the tree is loaded in the feed too.

#include <ranges>

#include "filesystem/commit/feed_applier.h"
#include "filesystem/store_retry.h"
#include "filesystem/tree/table_eviction.h"

namespace blobpool::filesystem {
namespace {

constexpr Duration kEvictionInterval = 100ms;

}  // namespace

Node* FeedApplier::find_evicted_directory(const std::string& table) const {
  Node* directory = state_.tree.get_root().find_child(get_directory_name(table));
  return directory != nullptr && directory->is_table_evicted ? directory : nullptr;
}

Task<Status> FeedApplier::request_tables(std::set<std::string> tables) {
  co_return co_await retry_through_outages(context_.runtime, "mount_read_failed",
                                           [&] { return feed_->load_tables(tables); });
}

// The tree of a resumed mount has evicted other tables than the feed of the new process.
Task<Status> FeedApplier::match_evicted_tables() {
  const auto permit = co_await start_lock_.acquire(1);
  if (has_matched_tables_) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::set<std::string> tables, co_await feed_->list_evicted_tables());
  Tree& tree = state_.tree;
  for (const auto& [name, node] : tree.get_root().children) {
    if (node->is_table_evicted && !tables.contains(get_table_name(name)))
      initially_loaded_tables_.insert(get_table_name(name));
  }
  std::set<std::string> required_tables;
  for (const std::string& table : tables) {
    const std::string name = get_directory_name(table);
    const auto pending = pending_names_.lower_bound({table, ""});
    const bool is_pending = pending != pending_names_.end() && pending->first.first == table;
    const Node* node = tree.get_root().find_child(name);
    if (is_pending ||
        (node != nullptr ? !node->is_table_evicted : state_.refs.count_refs(table) > 0)) {
      required_tables.insert(table);
    } else if (node == nullptr && !split_path(name).empty() &&
               !state_.policies.is_reserved_name(name)) {
      set_table_evicted(*tree.add_directories(tree.get_root(), split_path(name), tree.get_time()),
                        true);
    }
  }
  if (!required_tables.empty()) CO_RETURN_IF_ERROR(co_await request_tables(required_tables));
  has_matched_tables_ = true;
  co_return Status();
}

std::vector<NodePointer> FeedApplier::mark_tables_loaded(std::set<std::string> tables) {
  tables.merge(std::exchange(initially_loaded_tables_, {}));
  std::vector<NodePointer> directories;
  for (const std::string& table : tables) {
    Node* directory = find_evicted_directory(table);
    if (directory == nullptr) continue;
    context_.runtime.record_probe("mount_table_loaded");
    state_.access.invalidate_table(table);
    directory->table_used_at = context_.runtime.get_time();
    directories.append_range(set_table_evicted(*directory, false));
  }
  return directories;
}

Task<FileStatus> FeedApplier::load_table(std::string table) {
  Status status = co_await request_tables({std::move(table)});
  if (status) status = co_await apply_transactions(0s);
  if (status) status = co_await evict_tables();
  co_return status ? FileStatus() : make_errno(EIO);
}

Task<Status> FeedApplier::evict_tables() {
  const TimePoint now = context_.runtime.get_time();
  if (now < next_eviction_time_) co_return Status();
  next_eviction_time_ = now + kEvictionInterval;
  if (state_.tree.get_node_count() <= max_ref_count_) co_return Status();
  context_.journal.flush();
  std::set<std::string> tables = evict_idle_tables(state_.tree, state_.refs, max_ref_count_, now);
  if (tables.empty()) co_return Status();
  context_.runtime.record_probe("mount_table_evicted");
  std::erase_if(hidden_refs_,
                [&](const auto& entry) { return tables.contains(entry.first.first); });
  // Releases the removed nodes, and so their handles.
  context_.journal.flush();
  co_return co_await feed_->evict_tables(std::move(tables));
}

}  // namespace blobpool::filesystem
