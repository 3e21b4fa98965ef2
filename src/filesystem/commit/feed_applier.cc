#include "filesystem/commit/feed_applier.h"

#include <ranges>
#include <set>

#include "base/retry.h"
#include "filesystem/tree/part_layout.h"

namespace blobpool::filesystem {
namespace {

RefName get_ref_name(const VisibleChange& change) {
  return {change.part->get_table(), change.part->get_info().name};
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

bool FeedApplier::apply_batch(FeedBatch batch) {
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
      const auto pending = pending_names_.find(get_ref_name(change));
      if (pending != pending_names_.end()) pending->second.latest_change = change;
      return pending != pending_names_.end();
    });
    apply_changes(std::move(changes));
  }
  for (const NodePointer& directory : directories) remove_empty_directories(directory.get());
  return is_complete;
}

void FeedApplier::expect_updates(const RefUpdates& updates) {
  for (const auto& [name, value] : updates) ++pending_names_[name].update_count;
}

Task<Status> FeedApplier::revert_names(std::set<RefName> names) {
  CO_ASSIGN_OR_RETURN(const auto feed, co_await retry_operation(
                                           context_.runtime, {"mount_waits_for_member"},
                                           [this] { return context_.member.open_table_feed(); }));
  CO_ASSIGN_OR_RETURN(const auto transactions, co_await feed->read_transactions(0s));
  for (const VisibleChange& change : transactions.front()) {
    if (!names.contains(get_ref_name(change))) continue;
    std::optional<VisibleChange>& latest_change =
        pending_names_.at(get_ref_name(change)).latest_change;
    if (!latest_change) latest_change = change;
  }
  state_.access.invalidate_tables();
  for (const RefName& name : names) {
    Node* node = state_.refs.find_node(name);
    if (node == nullptr) continue;
    // A followed node can be retained, but no query may read data that was never committed.
    node->is_followed =
        !node->is_directory() || node->ref->get_version()->get_stored_part() != nullptr ||
        (node->is_linked() && state_.policies.find_policy(*node)->is_derived_part(*node));
    node->visit_subtree([](Node& inner) {
      if (inner.get_ref_root().is_plain_directory()) return false;
      inner.write_error = EROFS;
      inner.mark_changed();
      return true;
    });
    remove_node(*node);
  }
  co_return Status();
}

Task<Status> FeedApplier::confirm_commit(CommitLog::Commit commit) {
  if (commit.is_rejected)
    CO_RETURN_IF_ERROR(co_await revert_names({std::from_range, commit.names}));
  CO_RETURN_IF_ERROR(co_await apply_transactions(0s));
  for (const auto& [name, part] : commit.parts) {
    const std::optional<VisibleChange>& change = pending_names_.at(name).latest_change;
    if (change && change->part->get_info().content_hash == part.content_hash) {
      part.version->adopt_handle(change->part);
    }
    Node* node = state_.refs.find_node(name);
    if (node != nullptr && node->role == DirectoryRole::part) state_.loader.record_part(*node);
  }
  VisibleTransaction changes;
  for (const RefName& name : commit.names) {
    PendingName& pending = pending_names_.at(name);
    if (--pending.update_count > 0) continue;
    if (pending.latest_change) changes.push_back(*std::move(pending.latest_change));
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
    state_.policies.observe_ref_change(change);
    return is_current || change.is_dropped;
  });
  for (const std::string& table : tables_with_drops) {
    for (auto hidden = hidden_refs_.lower_bound({table, ""});
         hidden != hidden_refs_.end() && hidden->first.first == table;
         hidden = hidden_refs_.erase(hidden)) {
      changes.push_back(std::move(hidden->second));
    }
  }
  for (VisibleChange& change : changes) {
    RefName name = get_ref_name(change);
    if (!add_node(change)) hidden_refs_.emplace(std::move(name), std::move(change));
  }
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
    is_current = path && state_.tree.find_path(split_path(path->path)) == node;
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
  is_current ? version->adopt_handle(change.part) : remove_node(*node);
  return is_current;
}

void FeedApplier::remove_node(Node& node) {
  state_.refs.unbind_ref(node);
  if (!node.is_followed) own_removal_time_ = context_.runtime.get_time();
  Tree& tree = state_.tree;
  Node* directory = &node;
  if (node.is_plain_directory()) {
    node.version.reset();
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
  remove_empty_directories(directory);
}

void FeedApplier::remove_empty_directories(Node* directory) {
  Tree& tree = state_.tree;
  while (directory->parent != nullptr && directory->children.empty() && !directory->ref &&
         !directory->is_table_evicted && !tree.get_dirty_nodes().contains(directory->inode) &&
         state_.policies.find_policy(*directory)->is_implied_directory(*directory)) {
    tree.remove_node(*std::exchange(directory, directory->parent));
  }
}

bool FeedApplier::add_node(const VisibleChange& change) {
  std::optional<RefPath> location = state_.policies.find_ref_path(change);
  if (!location) return true;
  const Path path = split_path(location->path);
  Tree& tree = state_.tree;
  const PartInfo& info = change.part->get_info();
  Node* parent = tree.add_parent_directories(tree.get_root(), path, info.modified_at);
  if (parent == nullptr) return false;

  const RefValue value{decode_attributes(info),
                       std::make_shared<PartVersion>(context_, change.part)};
  Node* node = parent->find_child(path.back());
  if (node != nullptr && node->ref) return false;
  if (node != nullptr && node->is_plain_directory() && value.attributes.is_marker) {
    node->metadata = value.attributes.metadata;
    node->version = value.version;
    node->has_explicit_metadata = true;
  } else {
    if (node != nullptr && !node->is_followed &&
        (!node->children.empty() || node->is_table_evicted) && !node->has_state<ObsoleteState>()) {
      return false;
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
    if (policy->get_traits().prefetches_parts) {
      context_.runtime.spawn(state_.loader.prefetch_parts(
          ref_roots | std::views::transform(&Node::inode) | std::ranges::to<std::vector>()));
    }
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
