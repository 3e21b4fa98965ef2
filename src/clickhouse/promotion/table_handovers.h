#pragma once

#include "clickhouse/promotion/clickhouse_engine.h"
#include "clickhouse/promotion/table_promoter.h"

namespace blobpool::clickhouse {

/// Commits the mount's changes, and makes it show the member's transactions.
using MountSynchronizer = std::function<Task<Status>()>;

/// Detects in the member's feed which tables have changed their writer, and has them promoted or
/// demoted in ClickHouse.
class TableHandovers {
 public:
  using ReplicaUpdater = std::function<void(const VisibleTransaction&)>;

  TableHandovers(const HandoverContext& context, TablePromoter::UpdateProbe is_replica_updating,
                 ReplicaUpdater update_replicas)
      : context_(context),
        promoter_(context_, demoter_, std::move(is_replica_updating)),
        update_replicas_(std::move(update_replicas)) {}

  /// Keeps the writable tables of `engine` current. Call it before start().
  void set_engine(ClickHouseEngine& engine) { engine_ = &engine; }
  /// Returns once the mount is open.
  Task<> start(Member& member);
  /// Continues the promotions and demotions that the member's previous process has left. Call it
  /// after the first transaction, and before the catalog connects. Each of list_demoted_tables()
  /// then needs a replica.
  Task<Status> inherit_handovers();
  /// Waits for that, and returns the tables whose suspend_tables() that process has not completed.
  Task<std::set<std::string>> wait_for_inherited_suspension();
  /// Call it before the replicas get the transaction.
  void apply_transaction(const VisibleTransaction& transaction);

  /// ClickHouse has the writable table `uuid`, whose handover the previous process has not
  /// recorded. Fails with a transient error while a pending commit hides that from the mount.
  Task<Status> add_demoted_table(TableName name, std::string uuid);
  /// As in TableDemoter, but does nothing unless the table was handed over.
  Task<Status> set_table_read_only(TableName name);
  /// As TableDemoter::replace_table(), but returns false unless the table was handed over.
  Task<Result<bool>> replace_writable_table(TableName name,
                                            TableDemoter::AttachFunction attach_replica);
  [[nodiscard]] bool is_demoted(const TableName& name) const { return demoter_.has_table(name); }
  [[nodiscard]] auto list_demoted_tables() const { return demoter_.list_tables(); }
  /// Call it before a promotion, which would leave a table that is still being demoted without a
  /// writer. Gives up after a timeout.
  Task<Status> wait_for_demotions();
  /// Returns nullopt if ClickHouse has no limit, or does not answer, which prevents no promotion.
  Task<Result<std::optional<TableLimit>>> fetch_table_limit();
  /// Until this call, ClickHouse may be running with the demotions of the previous process.
  void end_connection_attempt() { has_tried_connection_ = true; }
  /// Returns true once ClickHouse writes `pool_tables`, for which the member has been promoted, and
  /// false if ClickHouse does not answer. After a timeout, fails with a transient error.
  Task<Result<bool>> wait_for_promoted_tables(std::vector<std::string> pool_tables);

  /// Demotes the own tables among `pool_tables` for a restore, during which queries read their last
  /// state. Adds the materialized views and sources that must be demoted with them. Call
  /// resume_tables() afterwards, also after an error.
  Task<Status> suspend_tables(std::set<std::string>& pool_tables,
                              MountSynchronizer synchronize_mount);
  /// Only adds those views and sources.
  Task<Status> add_view_tables(std::set<std::string>& pool_tables);
  /// The replicas must ignore the changes of such a table.
  [[nodiscard]] bool is_suspending(const std::string& pool_table) const {
    return suspending_tables_.contains(pool_table);
  }
  /// Promotes those of `pool_tables` that exist and are own, and returns them.
  Task<Result<std::vector<std::string>>> resume_tables(std::set<std::string> pool_tables);

  /// As in Catalog, but spares a database whose own table ClickHouse is yet to attach.
  Task<Status> drop_unused_database(std::string database);

  /// Fails unless `pool_table` is own, attached, and not being promoted or restored.
  [[nodiscard]] Result<std::string> find_writable_uuid(const std::string& pool_table) const;
  [[nodiscard]] const TablePromoter& get_promoter() const { return promoter_; }
  [[nodiscard]] const HandoverContext& get_context() const { return context_; }

  [[nodiscard]] bool is_idle() const {
    return demoter_.is_idle() && promoter_.is_idle() && suspending_tables_.empty();
  }
  [[nodiscard]] bool has_table(const std::string& pool_table) const {
    return tables_.contains(pool_table);
  }
  [[nodiscard]] bool is_own_table(const std::string& pool_table) const {
    return tables_.contains(pool_table) && tables_.at(pool_table).is_own;
  }
  /// Returns an empty name unless has_table().
  [[nodiscard]] TableName find_name(const std::string& pool_table) const {
    return has_table(pool_table) ? tables_.at(pool_table).name : TableName();
  }
  /// Makes own tables writable in ClickHouse, in the background. Skips suspended tables.
  void start_promotion(const std::vector<std::string>& pool_tables);
  /// The same for tables that loaded views can already read. Replaces any running promotion.
  void resume_promotion(const std::vector<std::string>& pool_tables);

 private:
  struct Table : TablePromoter::PromotedTable {
    std::string uuid;
    bool is_own = false;
    /// It has been passed to the promoter since it became own.
    bool is_promoted = false;
  };

  /// Tells `engine_` whether ClickHouse may accept changes of the table.
  void publish_table_access(const TableName& name) const;
  /// Excludes a followed inner table from failovers while a pending drop occupies its UUID or that
  /// of its view. The two name each other by UUID, so neither can be loaded under a new one.
  Task<> exclude_until_dropped(TableName name);
  /// Drops the temporary table of a CREATE OR REPLACE after its promotion. The statement ran on
  /// the former writer, which can neither exchange nor drop that table.
  Task<> drop_replacement_table(std::string pool_table);
  Task<Status> unload_inherited_swap_tables();
  Task<> wait_for_replaced_tables(TimePoint deadline);
  Task<Result<VisibleTransaction>> list_own_refs(const std::set<std::string>& pool_tables);
  /// Adds the own materialized views that name one of `pool_tables` as their source, but do not run
  /// for it. A RENAME of the source moves them in ClickHouse's memory, and leaves their
  /// definitions.
  Task<Status> add_disconnected_views(std::set<std::string>& pool_tables);
  Task<Status> freeze_tables(std::set<std::string>& pool_tables,
                             MountSynchronizer synchronize_mount);
  Task<Status> demote_frozen_tables(const std::set<std::string>& pool_tables);

  HandoverContext context_;
  TableDemoter demoter_{context_};
  TablePromoter promoter_;
  ReplicaUpdater update_replicas_;
  std::set<std::string> suspending_tables_;
  /// Those that await resume_tables(). An earlier promotion would load the parts that a restore is
  /// about to replace.
  std::set<std::string> suspended_tables_;
  /// Ready once inherit_handovers() has succeeded.
  Future<std::set<std::string>> inherited_suspension_{context_.runtime};
  bool is_inheriting_ = false;
  bool has_tried_connection_ = false;
  Member* member_ = nullptr;
  ClickHouseEngine* engine_ = nullptr;
  /// Those with a definition, by pool table.
  std::map<std::string, Table> tables_;
};

}  // namespace blobpool::clickhouse
