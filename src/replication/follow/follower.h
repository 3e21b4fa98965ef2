#pragma once

#include <map>
#include <memory>
#include <vector>

#include "blobpool/member.h"
#include "replication/follow/catalog_watcher.h"
#include "replication/follow/follow_rule_store.h"
#include "replication/follow/source_follower.h"
#include "replication/follow/source_selection.h"
#include "replication/follow/table_writers.h"

namespace blobpool {

/// What a request needs of a table. Each needs more than the one before.
enum class TableUse : std::uint8_t {
  write,
  /// Returns a part that the member has.
  read_part,
  /// Lists the parts, or reports that one is absent.
  list_parts,
};

/// Runs a SourceFollower for every namespace that the follow rules and the catalog name, and copies
/// the catalog to the member's log.
///
/// Relinks are visible before they are durable, so after each mount the member is live only once it
/// has caught up with every source. It therefore never shows a part and later loses it.
class Follower {
 public:
  /// Starts its loop on the pool's runtime.
  Follower(Pool& pool, PeerChannel& channel, Namespace& own_namespace, const MemberOptions& options,
           ReplicationStatistics& statistics);

  [[nodiscard]] const SourceBlobs& get_source_blobs() const { return source_blobs_; }
  [[nodiscard]] const FreshParts& get_fresh_parts() const { return fresh_parts_; }
  [[nodiscard]] const std::string& get_own_name() const { return own_name_; }
  [[nodiscard]] TableWriters get_table_writers() const {
    return {get_summary(), pool_.get_cached_state(), own_name_};
  }

  [[nodiscard]] const auto& get_sources() const { return sources_; }
  /// Returns nullptr unless the member follows `source`.
  [[nodiscard]] const SourceFollower* find_source(NamespaceId source) const;
  /// See SourceFollower::request_head_read().
  void request_head_read(NamespaceId source) {
    if (sources_.contains(source)) sources_.at(source)->request_head_read();
  }
  /// Whether a member that joins the pool can become a source.
  [[nodiscard]] bool may_gain_sources() const;
  /// True if the sources reflect the pool's cached state and every known link and move.
  [[nodiscard]] bool are_sources_current() const;
  /// During a change, the sources of removed rules have stopped, and the added ones do not run yet.
  [[nodiscard]] bool is_changing_rules() const { return rule_store_.is_changing(); }
  /// Fails with a transient error if `table` has refs of a member that has diverged, or if an
  /// unreadable source may have changes of it that a crashed holder has shown.
  [[nodiscard]] Status get_table_availability(const std::string& table, TableUse use) const;
  /// Likewise for the list of the tables whose names start with `prefix`.
  [[nodiscard]] Status get_catalog_availability(std::string_view prefix) const;

  /// The sequence of `source` up to which every table that is now followed has been applied.
  [[nodiscard]] Sequence get_applied_sequence(NamespaceId source) const;
  /// True if the member follows `table` on a source from which it has received the table.
  [[nodiscard]] bool is_replica(const std::string& table) const;
  /// True if another member writes `table`, and a source on which this member follows it has had
  /// it. That source need not have delivered a version, because another may have been first.
  Task<Result<bool>> is_relayed(std::string table);
  [[nodiscard]] bool is_following(NamespaceId source, const std::string& table) const {
    return sources_.contains(source) && sources_.at(source)->get_filter().matches_table(table);
  }

  /// Completes a status that Namespace::describe_status() has filled in.
  void describe_status(MemberStatus& status) const;

  /// Returns once the rules, and the parts that the previous rules relinked, are durable.
  Task<Status> set_rules(std::vector<FollowRule> rules);
  /// See Member::configure_follow_rules().
  Task<Status> configure_rules(std::vector<FollowRule> rules);

  /// Until this call, the move of `epoch` to this member makes it follow the old writers.
  void stop_following_for(std::span<const std::string> tables, std::uint64_t epoch);
  [[nodiscard]] bool has_copied_move(const std::string& table, std::uint64_t epoch) const {
    return copied_moves_.contains({table, epoch});
  }
  /// `observer` is called after a change of the moves or of what the member follows.
  void set_change_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  void notify_observer() const { observer_(); }
  /// See CatalogWatcher::request_rewrite().
  void request_catalog_rewrite() { catalog_watcher_.request_rewrite(); }

 private:
  [[nodiscard]] const NamespaceSummary& get_summary() const {
    return context_.memory.get_state().summary;
  }

  Task<> run();
  Task<> follow_sources(std::shared_ptr<CommitQueue> commit_queue);
  Task<Status> store_rules(StoredFollowRules rules);
  /// After a crash, a rule must first recover the relinks that it may have shown.
  [[nodiscard]] Status check_rule_removal(const std::vector<FollowRule>& next_rules) const;
  Task<Status> change_rules(std::shared_ptr<CommitQueue> commit_queue, StoredFollowRules rules);
  void merge_cached_catalog();
  void merge_source_catalog(const Catalog& copy, const TableFilter& filter);
  void apply_catalog_changes(Catalog changes);
  /// Starts and stops source followers.
  void update_sources(const std::shared_ptr<CommitQueue>& commit_queue);
  [[nodiscard]] bool has_caught_up() const;
  /// True while a repair may need this member's log to find the effect of lost transactions.
  [[nodiscard]] bool may_have_lost_transactions() const;

  Pool& pool_;
  Runtime& runtime_;
  Namespace& own_namespace_;
  std::string own_name_;
  /// Absent once this process has applied them to the stored rules.
  std::optional<std::vector<FollowRule>> configured_rules_;
  FollowRuleStore rule_store_;
  SourceBlobs source_blobs_;
  FreshParts fresh_parts_;
  Semaphore source_copies_;
  FollowContext context_;
  std::map<NamespaceId, std::shared_ptr<SourceFollower>> sources_;
  /// The other members for which Registration::is_diverged() holds.
  std::vector<Registration> diverged_members_;
  /// See MemberStatus::unknown_sources.
  std::vector<std::string> unknown_sources_;
  /// What `sources_` was computed from.
  std::shared_ptr<const PoolState> applied_pool_state_;
  std::uint64_t applied_link_revision_ = 0;
  /// See stop_following_for().
  MoveSet copied_moves_;
  /// Of the epoch whose sources run.
  std::shared_ptr<CommitQueue> commit_queue_;
  CatalogWatcher catalog_watcher_{pool_, own_namespace_};
  std::function<void()> observer_ = [] {};
};

}  // namespace blobpool
