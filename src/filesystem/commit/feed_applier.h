#pragma once

#include <map>
#include <ranges>

#include "blobpool/table_feed.h"
#include "filesystem/commit/spill_refs.h"
#include "filesystem/tree_state.h"

namespace blobpool::filesystem {

/// Applies the member's visible changes to the tree, whoever has made them.
///
/// While a name has updates in the commit log, the tree is ahead of the feed, so only the name's
/// latest change is applied, after the last of those has committed.
class FeedApplier {
 public:
  FeedApplier(UploadContext& context, TreeState& state, std::shared_ptr<TableFeed> feed,
              std::uint64_t max_ref_count)
      : context_(context), state_(state), feed_(std::move(feed)), max_ref_count_(max_ref_count) {}

  /// Applies the transactions that are visible, and waits up to `timeout` for the first.
  Task<Status> apply_transactions(Duration timeout);
  /// The same, but waits until the feed has all that the member has committed.
  Task<Status> apply_committed_transactions();
  /// Applies the transactions up to the result of TableFeed::fetch_progress(). Fails transiently if
  /// the replacement of a part of `table` is still deferred at `deadline`.
  Task<Result<FeedProgress>> refresh_table(std::string table, bool is_listing, TimePoint deadline);
  /// The parts whose node lacks the pool's version until its manifest is read. No call may change
  /// them.
  [[nodiscard]] auto list_outdated_parts() const {
    return std::views::keys(deferred_replacements_);
  }

  /// Loads an evicted table, and waits through outages.
  Task<FileStatus> load_table(std::string table);
  /// Evicts idle tables while the loaded ones have over `max_ref_count` refs. Call it regularly.
  Task<Status> evict_tables();

  /// Call it with each transaction that enters the commit log, and with each commit.
  /// `is_resumed` means that a previous process has appended it.
  void expect_updates(const RefUpdates& updates, bool is_resumed = false);
  Task<Status> confirm_commit(CommitLog::Commit commit);
  [[nodiscard]] bool has_pending_update(const RefName& name) const {
    return pending_names_.contains(name);
  }
  [[nodiscard]] bool is_hidden(const RefName& name) const { return hidden_refs_.contains(name); }
  /// Whether the commit of a linked staging directory would overwrite a hidden ref.
  [[nodiscard]] bool hides_ref_of_same_name(const Node& staging);

  /// If `node` has a ref of another member's private table, hides that, so its path is free.
  void hide_foreign_root_entry(Node& node);

  /// The next apply_transactions() passes `ref_root` to Policy::recover_ref_roots().
  void request_recovery(Node& ref_root);

  SpillRefs& get_spill_refs() { return spill_refs_; }

  /// Whether the last batch may have lacked commits of the member.
  [[nodiscard]] bool is_stale() const { return is_stale_; }
  [[nodiscard]] std::size_t get_hidden_ref_count() const { return hidden_refs_.size(); }
  [[nodiscard]] TimePoint get_own_removal_time() const { return *own_removal_time_; }
  /// Waits for the recoveries that concurrent calls of apply_transactions() have started.
  Task<bool> wait_for_recoveries() {
    return recovered_.wait_until([this] { return recovery_count_ == 0; });
  }

 private:
  struct PendingName {
    std::size_t update_count = 0;
    std::optional<VisibleChange> latest_change;
    /// The feed has listed every ref since, so without a `latest_change` the pool lacks this one.
    bool is_resumed = false;
    std::vector<std::weak_ptr<PartVersion>> versions;
  };

  struct DeferredReplacement {
    /// The value of `deferred_replacement_count_` when the node became outdated.
    std::uint64_t number = 0;
    /// The latest version.
    std::shared_ptr<PartHandle> part;
  };

  struct VersionComparison {
    /// Of the new version.
    PartListing listing;
    std::set<std::string> equal_paths;
  };

  [[nodiscard]] Node* find_evicted_directory(const std::string& table) const;
  Task<Status> request_tables(std::set<std::string> tables);
  /// Makes the tree and the feed agree on which tables are evicted, before the first batch.
  Task<Status> match_evicted_tables();
  /// Returns the plain directories that the tables had kept.
  std::vector<NodePointer> mark_tables_loaded(std::set<std::string> tables);
  /// Returns false if the batch was read before the eviction of a table that it changes.
  bool apply_batch(FeedBatch batch);
  /// Tells the policies of the rejected updates in tables that stay writable.
  Task<Status> report_rejected_groups(const CommitLog::Commit& rejection);
  /// Removes the nodes of `names`, and finds what the pool has under those names.
  Task<Status> revert_names(std::set<RefName> names, bool is_damaged);
  void apply_changes(VisibleTransaction changes);
  /// Returns true if the node of the ref already shows `change`. Otherwise removes that node.
  bool update_node(const RefName& name, const VisibleChange& change);
  /// Gives a part its next version, and keeps the inodes of its directories. Returns false if
  /// `node` must be replaced instead.
  bool replace_part(Node& node, const VisibleChange& change);
  Task<> finish_replacement(NodePointer node, VisibleChange change);
  void remove_deferred_replacement(const RefName& name);
  /// Without `comparison`, all files of `part` are superseded.
  void install_version(Node& part, const VisibleChange& change,
                       const std::optional<VersionComparison>& comparison);
  /// Waits for the replacements in `table` that are deferred now.
  Task<Status> wait_for_replacements(std::string table, TimePoint deadline);
  [[nodiscard]] bool has_uncommitted_changes(Node& ref_root) const;
  /// Returns the errno for the superseded files of `ref_root`, or zero if it has no uncommitted
  /// change.
  int record_discarded_changes(Node& ref_root);
  /// Call it before the files of `ref_root` are removed. Makes fsync fail for what that discards.
  void supersede_files(Node& ref_root);
  void remove_node(Node& node);
  /// Removes the node of an update that the pool lacks.
  void remove_uncommitted_node(Node& node);
  void adopt_handle(const RefName& name, const CommitLog::CommittedPart& part);
  /// Removes `directory` and its ancestors below `kept_ancestor` while they are empty and implied.
  void remove_empty_directories(Node* directory, const Node* kept_ancestor = nullptr);
  /// Removes the directories inside `directory` that the current changes have emptied.
  void remove_emptied_subdirectories(const Node& directory);
  /// Returns false if the ref should be shown, but is hidden.
  bool add_node(const VisibleChange& change);
  void add_or_hide_ref(VisibleChange change);
  /// Adds the hidden refs whose path another node has left.
  void add_unblocked_refs();
  Task<> recover_ref_roots();

  UploadContext& context_;
  TreeState& state_;
  std::shared_ptr<TableFeed> feed_;
  std::uint64_t max_ref_count_;
  SpillRefs spill_refs_{context_, *feed_, [this] { return apply_committed_transactions(); }};
  TimePoint next_eviction_time_ = TimePoint::min();
  Semaphore start_lock_{context_.runtime, 1};
  bool has_matched_tables_ = false;
  /// Of the last batch.
  bool is_stale_ = false;
  std::uint64_t applied_transaction_count_ = 0;
  /// Those that have lost an entry in the changes that are being applied.
  std::vector<NodePointer> emptied_directories_;
  /// Evicted in a resumed tree, but listed by the first batch.
  std::set<std::string> initially_loaded_tables_;
  std::map<RefName, PendingName> pending_names_;
  std::map<RefName, DeferredReplacement> deferred_replacements_;
  std::uint64_t deferred_replacement_count_ = 0;
  Condition replacement_finished_{context_.runtime};
  /// Refs that have no valid path, or whose path another node has.
  std::map<RefName, VisibleChange> hidden_refs_;
  /// Their names, by the path, inode and role of that node.
  std::map<std::tuple<std::string, Inode, DirectoryRole>, std::set<RefName>> blocked_names_;
  std::vector<NodePointer> unrecovered_ref_roots_;
  Semaphore recovery_lock_{context_.runtime, 1};
  std::size_t recovery_count_ = 0;
  Condition recovered_{context_.runtime};
  /// The kernel's cache of names outlives the process.
  Journaled<TimePoint> own_removal_time_{context_.journal, "own_removal_time", TimePoint::min()};
};

}  // namespace blobpool::filesystem
