#include "filesystem/commit/feed_applier.h"

#include <absl/strings/str_join.h>

#include <ranges>
#include <set>

#include "filesystem/store_retry.h"
#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

constexpr Duration kStaleFeedPollInterval = 10ms;

RefName get_ref_name(const VisibleChange& change) {
  return {change.part->get_table(), change.part->get_info().name};
}

/// Whether `node` is an engine's stored part that has no ref, and that no pending change will give
/// one. It remains after a part in another directory has taken the name of its ref.
bool is_unreferenced_engine_part(TreeState& state, const Node& node) {
  return node.role == DirectoryRole::part && !node.ref && node.version &&
         node.version->get_stored_part() && node.commit_group == kNoCommitGroup &&
         !state.tree.get_dirty_nodes().contains(node.inode) && state.policies.is_engine_node(node);
}

}  // namespace

Task<Status> FeedApplier::apply_transactions(Duration timeout) {
  if (!has_matched_tables_) CO_RETURN_IF_ERROR(co_await match_evicted_tables());
  // If the feed has refused an eviction, the next batch has the changes that this one has lost.
  for (bool is_complete = false; !is_complete; timeout = 0s) {
    CO_ASSIGN_OR_RETURN(FeedBatch batch, co_await feed_->read_batch(timeout));
    is_complete = apply_batch(std::move(batch));
  }
  co_await recover_ref_roots();
  co_return Status();
}

Task<Status> FeedApplier::apply_committed_transactions() {
  CO_RETURN_IF_ERROR(co_await apply_transactions(0s));
  while (is_stale_) CO_RETURN_IF_ERROR(co_await apply_transactions(kStaleFeedPollInterval));
  co_return Status();
}

Task<Result<FeedProgress>> FeedApplier::refresh_table(std::string table, bool is_listing,
                                                      TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const FeedProgress progress,
                      co_await feed_->fetch_progress(table, is_listing));
  if (applied_transaction_count_ < progress.transaction_count)
    CO_RETURN_IF_ERROR(co_await apply_transactions(0s));
  if (!deferred_replacements_.empty())
    CO_RETURN_IF_ERROR(co_await wait_for_replacements(std::move(table), deadline));
  add_unblocked_refs();
  co_return progress;
}

bool FeedApplier::apply_batch(FeedBatch batch) {
  is_stale_ = batch.is_stale;
  applied_transaction_count_ += batch.transactions.size();
  const std::vector<NodePointer> directories = mark_tables_loaded(std::move(batch.loaded_tables));
  bool is_complete = true;
  for (VisibleTransaction& changes : batch.transactions) {
    for (VisibleChange& change : changes) {
      if (change.is_dropped || find_evicted_directory(change.part->get_table()) == nullptr)
        continue;
      change.is_dropped = true;
      is_complete = false;
    }
    std::erase_if(changes, [this](const VisibleChange& change) {
      if (spill_refs_.observe_change(change)) return true;
      const auto pending = pending_names_.find(get_ref_name(change));
      if (pending != pending_names_.end()) pending->second.latest_change = change;
      return pending != pending_names_.end();
    });
    apply_changes(std::move(changes));
  }
  for (const NodePointer& directory : directories) remove_empty_directories(directory.get());
  return is_complete;
}

void FeedApplier::expect_updates(const RefUpdates& updates, bool is_resumed) {
  for (const auto& [name, value] : updates) {
    PendingName& pending = pending_names_[name];
    ++pending.update_count;
    pending.is_resumed = pending.is_resumed || is_resumed;
    if (value) pending.versions.push_back(value->version);
  }
}

Task<Status> FeedApplier::report_rejected_groups(const CommitLog::Commit& rejection) {
  for (const std::string& table : rejection.group_tables) {
    CO_ASSIGN_OR_RETURN(
        const TableAccess access,
        co_await retry_through_outages(context_.runtime, "mount_waits_for_member",
                                       [&] { return context_.member.get_table_access(table); }));
    for (const RefName& name : rejection.names) {
      const Node* node = name.first == table ? state_.refs.find_node(name) : nullptr;
      if (access.is_writable && node != nullptr && node->is_linked())
        state_.policies.report_event(*node, ChangeDiscarded{*node});
    }
  }
  co_return Status();
}

Task<Status> FeedApplier::revert_names(std::set<RefName> names, bool is_damaged) {
  // Before the first suspension, so that no change follows the rejected ones unnoticed.
  for (const RefName& name : names) {
    if (is_damaged) state_.damaged_tables.get_mutable().insert(name.first);
  }
  CO_ASSIGN_OR_RETURN(const auto feed, co_await retry_through_outages(
                                           context_.runtime, "mount_waits_for_member",
                                           [this] { return context_.member.open_table_feed(); }));
  CO_ASSIGN_OR_RETURN(const auto transactions, co_await feed->read_transactions(0s));
  for (const VisibleChange& change : transactions.front()) {
    if (!names.contains(get_ref_name(change))) continue;
    std::optional<VisibleChange>& latest_change =
        pending_names_.at(get_ref_name(change)).latest_change;
    if (!latest_change) latest_change = change;
    state_.policies.broadcast_event(RefRestored{change});
  }
  state_.access.invalidate_tables();
  for (const RefName& name : names) {
    state_.discarded_tables[name.first] = false;
    Node* node = state_.refs.find_node(name);
    if (node == nullptr) continue;
    node->visit_subtree([&](Node& inner) {
      if (inner.get_ref_root().is_plain_directory()) return false;
      inner.write_error = is_damaged ? EIO : EROFS;
      inner.mark_changed();
      return true;
    });
    remove_uncommitted_node(*node);
  }
  co_return Status();
}

void FeedApplier::remove_uncommitted_node(Node& node) {
  // A followed node can be retained, but no query may read data that was never committed.
  node.is_followed = !node.is_directory() ||
                     node.ref->get_version()->get_stored_part() != nullptr ||
                     (node.is_linked() && state_.policies.find_policy(node)->is_derived_part(node));
  remove_node(node);
}

void FeedApplier::adopt_handle(const RefName& name, const CommitLog::CommittedPart& part) {
  PendingName& pending = pending_names_.at(name);
  const std::optional<VisibleChange>& change = pending.latest_change;
  if (!change || change->part->get_info().content_hash != part.content_hash) return;
  Node* node = state_.refs.find_node(name);
  SuccessorFiles successors;
  if (node != nullptr && (node->version != part.version || has_uncommitted_changes(*node)))
    successors = list_file_contents(*node);
  std::erase_if(pending.versions, [&](const std::weak_ptr<PartVersion>& weak_version) {
    const std::shared_ptr<PartVersion> version = weak_version.lock();
    if (!version || version == part.version) return true;
    for (const auto& [path, content] : version->list_new_files()) successors.emplace(path, content);
    return false;
  });
  part.version->adopt_handle(change->part, successors);
}

Task<Status> FeedApplier::confirm_commit(CommitLog::Commit commit) {
  CO_RETURN_IF_ERROR(co_await report_rejected_groups(commit));
  if (commit.is_rejected)
    CO_RETURN_IF_ERROR(co_await revert_names({std::from_range, commit.names}, commit.is_damaged));
  CO_RETURN_IF_ERROR(co_await apply_committed_transactions());
  for (const auto& [name, part] : commit.parts) {
    adopt_handle(name, part);
    Node* node = state_.refs.find_node(name);
    if (node != nullptr && node->role == DirectoryRole::part) state_.loader.record_part(*node);
  }
  VisibleTransaction changes;
  for (const RefName& name : commit.names) {
    PendingName& pending = pending_names_.at(name);
    if (--pending.update_count > 0) continue;
    if (pending.latest_change) {
      changes.push_back(*std::move(pending.latest_change));
    } else if (Node* node = pending.is_resumed ? state_.refs.find_node(name) : nullptr) {
      remove_uncommitted_node(*node);
    }
    pending_names_.erase(name);
  }
  apply_changes(std::move(changes));
  co_return Status();
}

void FeedApplier::apply_changes(VisibleTransaction changes) {
  // After a lapse, one transaction can have a handover and the new writer's drops.
  std::set<std::string> followed_tables;
  for (const VisibleChange& change : changes) {
    if (!change.is_own) followed_tables.insert(change.part->get_table());
  }
  std::set<std::string> tables_with_drops;
  std::erase_if(changes, [&](const VisibleChange& change) {
    const RefName name = get_ref_name(change);
    if (!change.is_own) state_.access.invalidate_table(name.first);
    if (change.is_dropped) tables_with_drops.insert(name.first);
    if (change.is_dropped && change.is_own && followed_tables.contains(name.first)) {
      if (Node* node = state_.refs.find_node(name)) node->is_followed = true;
    }
    hidden_refs_.erase(name);
    const bool is_current = update_node(name, change);
    if (const auto deferred = deferred_replacements_.find(name);
        deferred != deferred_replacements_.end() &&
        (!is_current || deferred->second.part != change.part)) {
      remove_deferred_replacement(name);
    }
    state_.policies.broadcast_event(RefChanged{change});
    return is_current || change.is_dropped;
  });
  for (const std::string& table : tables_with_drops) {
    for (auto hidden = hidden_refs_.lower_bound({table, ""});
         hidden != hidden_refs_.end() && hidden->first.first == table;
         hidden = hidden_refs_.erase(hidden)) {
      changes.push_back(std::move(hidden->second));
    }
  }
  for (VisibleChange& change : changes) add_or_hide_ref(std::move(change));
  for (const NodePointer& directory : std::exchange(emptied_directories_, {}))
    remove_empty_directories(directory.get());
}

void FeedApplier::add_or_hide_ref(VisibleChange change) {
  if (add_node(change)) return;
  RefName name = get_ref_name(change);
  if (const std::optional<RefPath> location = state_.policies.find_ref_path(change)) {
    Path path = split_path(location->path);
    while (state_.tree.find_path(path) == nullptr) path.pop_back();
    const Node& node = *state_.tree.find_path(path);
    if (!path.empty() && !state_.policies.is_engine_node(node))
      blocked_names_[{absl::StrJoin(path, "/"), node.inode, node.role}].insert(name);
  }
  hidden_refs_.emplace(std::move(name), std::move(change));
}

void FeedApplier::add_unblocked_refs() {
  std::set<RefName> names;
  std::erase_if(blocked_names_, [&](const auto& entry) {
    const auto& [path, inode, role] = entry.first;
    const Node* node = state_.tree.find_path(split_path(path));
    if (node != nullptr && node->inode == inode && node->role == role) return false;
    names.insert_range(entry.second);
    return true;
  });
  for (const RefName& name : names) {
    if (has_pending_update(name) || find_evicted_directory(name.first) != nullptr) continue;
    if (auto hidden = hidden_refs_.extract(name)) add_or_hide_ref(std::move(hidden.mapped()));
  }
}

bool FeedApplier::hides_ref_of_same_name(const Node& staging) {
  if (hidden_refs_.empty() || state_.policies.is_engine_node(staging)) return false;
  return is_hidden(state_.policies.find_policy(staging)->locate_ref(staging).value().name);
}

bool FeedApplier::update_node(const RefName& name, const VisibleChange& change) {
  Node* node = state_.refs.find_node(name);
  if (node == nullptr) return false;
  if (node->ref->get_handle() == change.part && !change.is_dropped &&
      node->is_followed != change.is_own)
    return true;
  const PartInfo& info = change.part->get_info();
  const std::shared_ptr<PartVersion> version = node->ref->get_version();
  const std::shared_ptr<StoredPart>& stored = version->get_stored_part();
  const bool has_same_attributes = node->ref->get_attributes() == decode_attributes(info);
  bool is_current =
      !change.is_dropped && stored &&
      (stored->handle == change.part ||
       (stored->handle->get_info().content_hash == info.content_hash && has_same_attributes));
  if (is_current && node->is_followed == change.is_own) {
    const std::optional<RefPath> path = state_.policies.find_ref_path(change);
    const bool is_engine_node = state_.policies.is_engine_node(*node);
    is_current = path && state_.tree.find_path(split_path(path->path)) == node &&
                 (is_engine_node || !has_uncommitted_changes(*node));
    // After a failback, the files have the pool's content, whatever was refused meanwhile. Under a
    // staging name that content is unfinished, so a failed write must still fail the rename.
    const bool keeps_errors = is_engine_node || node->is_plain_directory() ||
                              (node->is_directory() && node->is_linked() &&
                               state_.policies.find_policy(*node)->get_directory_role(
                                   node->get_path()) == DirectoryRole::staging);
    node->visit_subtree([&](Node& inner) {
      if (keeps_errors) return false;
      if (change.is_own && std::exchange(inner.write_error, 0) != 0) inner.mark_changed();
      return true;
    });
    node->is_followed = !change.is_own;
    node->mark_changed();
    if (change.is_own) request_recovery(*node);
  }
  if (is_current && node->has_state<UncommittedState>() && !node->ref->get_handle() &&
      node->commit_group == kNoCommitGroup) {
    node->policy_state = {};
    node->mark_changed();
  }
  if (is_current && has_same_attributes) state_.refs.bind_ref(*node, {change.part, version});
  if (is_current) {
    version->adopt_handle(change.part);
    return true;
  }
  // While a name is pending, the new writer's change replaces that of the handover.
  if (!change.is_own) node->is_followed = true;
  if (!node->is_followed && node->is_linked())
    state_.policies.report_event(*node, ForeignRemoval{*node});
  if (replace_part(*node, change)) return true;
  remove_node(*node);
  return false;
}

bool FeedApplier::has_uncommitted_changes(Node& ref_root) const {
  if (ref_root.is_plain_directory()) return false;
  bool is_changed = state_.tree.get_dirty_nodes().contains(ref_root.inode) ||
                    ref_root.version != ref_root.ref->get_version();
  ref_root.visit_subtree([&](const Node& inner) {
    is_changed = is_changed || inner.has_unflushed_writes;
    return !is_changed;
  });
  return is_changed;
}

int FeedApplier::record_discarded_changes(Node& ref_root) {
  if (!has_uncommitted_changes(ref_root)) return 0;
  if (!ref_root.is_followed) return ESTALE;
  state_.discarded_tables[ref_root.ref->get_table()] = false;
  return EROFS;
}

void FeedApplier::supersede_files(Node& ref_root) {
  if (ref_root.is_plain_directory() || &ref_root.get_ref_root() != &ref_root ||
      state_.policies.is_engine_node(ref_root)) {
    return;
  }
  const int write_error = record_discarded_changes(ref_root);
  ref_root.visit_subtree([&](Node& inner) {
    if (inner.is_directory()) return true;
    inner.is_superseded = true;
    if (write_error != 0) inner.write_error = write_error;
    return false;
  });
}

void FeedApplier::hide_foreign_root_entry(Node& node) {
  if (!node.is_followed || !node.ref || !node.ref->get_handle() ||
      !node.ref->get_table().starts_with(kPrivateTablePrefix)) {
    return;
  }
  hidden_refs_.emplace(node.ref->get_name(), VisibleChange{node.ref->get_handle()});
  remove_node(node);
}

void FeedApplier::remove_node(Node& node) {
  supersede_files(node);
  state_.refs.unbind_ref(node);
  if (!node.is_followed) own_removal_time_.get_mutable() = context_.runtime.get_time();
  Tree& tree = state_.tree;
  Node* directory = &node;
  if (node.is_plain_directory()) {
    node.version.reset();
    node.metadata.mode = kDefaultDirectoryMode;
    node.has_explicit_metadata = node.is_followed = false;
  } else if (node.is_linked()) {
    if (&node.get_ref_root() != &node) return;
    if (node.is_followed && state_.policies.find_policy(node)->retains_dropped_node(node)) {
      node.is_listed = false;
      return;
    }
    directory = node.parent;
    if (!directory->ref) directory->metadata.modified_at = tree.get_time();
    directory->mark_changed();
    tree.remove_node(node);
  }
  if (directory->is_plain_directory())
    emptied_directories_.push_back(directory->shared_from_this());
}

void FeedApplier::remove_empty_directories(Node* directory, const Node* kept_ancestor) {
  Tree& tree = state_.tree;
  while (directory != kept_ancestor && directory->parent != nullptr &&
         directory->children.empty() && !directory->ref && !directory->is_table_evicted &&
         !tree.get_dirty_nodes().contains(directory->inode) &&
         state_.policies.find_policy(*directory)->is_implied_directory(*directory)) {
    if (directory->parent->inode == kRootInode && state_.policies.is_reserved_name(directory->name))
      break;
    tree.remove_node(*std::exchange(directory, directory->parent));
  }
}

void FeedApplier::remove_emptied_subdirectories(const Node& directory) {
  for (const NodePointer& emptied : emptied_directories_) {
    const Node* ancestor = emptied->parent;
    while (ancestor != nullptr && ancestor != &directory) ancestor = ancestor->parent;
    if (ancestor != nullptr) remove_empty_directories(emptied.get(), &directory);
  }
}

bool FeedApplier::add_node(const VisibleChange& change) {
  std::optional<RefPath> location = state_.policies.find_ref_path(change);
  if (!location) return true;
  const Path path = split_path(location->path);
  Tree& tree = state_.tree;
  const PartInfo& info = change.part->get_info();
  // The root has the private refs of every followed member, which must displace no other node.
  const bool is_foreign_root_entry = !change.is_own && path.size() == 1 &&
                                     change.part->get_table().starts_with(kPrivateTablePrefix);
  if (Node* top = path.empty() ? nullptr : tree.get_root().find_child(path.front());
      top != nullptr && !is_foreign_root_entry &&
      (path.size() == 1 || !top->is_plain_directory())) {
    hide_foreign_root_entry(*top);
  }
  Node* parent = tree.add_parent_directories(tree.get_root(), path, info.modified_at);
  if (parent == nullptr) return false;

  const RefValue value{decode_attributes(info),
                       std::make_shared<PartVersion>(context_, change.part)};
  Node* node = parent->find_child(path.back());
  if (node != nullptr && node->ref) return false;
  if (path.size() == 1 && !value.attributes.is_marker && state_.policies.is_reserved_name(path[0]))
    return false;
  if (node != nullptr && is_foreign_root_entry &&
      (!node->is_plain_directory() || !value.attributes.is_marker ||
       tree.get_dirty_nodes().contains(node->inode))) {
    return false;
  }
  if (node != nullptr && node->is_plain_directory() && value.attributes.is_marker) {
    node->metadata = value.attributes.metadata;
    node->version = value.version;
    node->has_explicit_metadata = true;
  } else {
    if (node != nullptr) remove_emptied_subdirectories(*node);
    if (node != nullptr && !node->is_followed &&
        (!node->children.empty() || node->is_table_evicted) && !node->has_state<ObsoleteState>() &&
        !is_unreferenced_engine_part(state_, *node)) {
      return false;
    }
    if (node != nullptr && !node->is_directory() && !state_.policies.is_engine_node(*node)) {
      node->is_superseded = true;
      node->write_error = change.is_own ? ESTALE : EROFS;
      if (!change.is_own) state_.discarded_tables[change.part->get_table()] = false;
    }
    if (node != nullptr) tree.remove_node(*node);
    node = &add_stored_node(tree, *parent, path.back(), value);
  }
  node->policy_state = std::move(location->policy_state);
  node->is_followed = !change.is_own;
  state_.refs.bind_ref(*node, {change.part, value.version});
  FileTime& parent_time = parent->metadata.modified_at;
  if (!parent->ref) parent_time = std::max<FileTime>(parent_time, info.modified_at);
  parent->mark_changed();
  if (change.is_own) request_recovery(*node);
  return true;
}

void FeedApplier::request_recovery(Node& ref_root) {
  ref_root.needs_recovery = true;
  ref_root.mark_changed();
  unrecovered_ref_roots_.push_back(ref_root.shared_from_this());
}

// A second caller waits, because it must not return before the recovery has ended.
Task<> FeedApplier::recover_ref_roots() {
  const auto permit = co_await recovery_lock_.acquire(1);
  while (!unrecovered_ref_roots_.empty()) {
    std::erase_if(unrecovered_ref_roots_, [](const NodePointer& ref_root) {
      return !ref_root->is_linked() || !ref_root->ref || ref_root->is_followed;
    });
    if (unrecovered_ref_roots_.empty()) break;
    Policy* policy = state_.policies.find_policy(*unrecovered_ref_roots_.front());
    const auto others =
        std::ranges::stable_partition(unrecovered_ref_roots_, [&](const NodePointer& ref_root) {
          return state_.policies.find_policy(*ref_root) == policy;
        });
    std::vector<NodePointer> ref_roots(unrecovered_ref_roots_.begin(), others.begin());
    unrecovered_ref_roots_.erase(unrecovered_ref_roots_.begin(), others.begin());
    if (policy->get_traits().is_part_metadata_file != nullptr)
      state_.loader.prefetch_smallest_directories(ref_roots);
    ++recovery_count_;
    co_await policy->recover_ref_roots(ref_roots);
    for (const NodePointer& ref_root : ref_roots) {
      ref_root->needs_recovery = false;
      ref_root->mark_changed();
    }
    if (--recovery_count_ == 0) recovered_.notify_all();
  }
}

}  // namespace blobpool::filesystem
