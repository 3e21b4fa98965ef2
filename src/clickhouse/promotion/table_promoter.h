#pragma once

#include "blobpool/member.h"
#include "clickhouse/agent/merge_stops.h"
#include "clickhouse/promotion/table_demoter.h"
#include "clickhouse/promotion/view_graph.h"

namespace blobpool::clickhouse {

/// Makes a running ClickHouse write the tables that this member has taken over.
///
/// Each table is loaded under a swap name, and exchanged with the follower's table. The tables that
/// materialized views connect are one *group*, whose sources refuse inserts until its views are
/// attached. Groups proceed concurrently, the most recently written first.
class TablePromoter {
 public:
  struct PromotedTable {
    TableName name;
    std::shared_ptr<PartHandle> definition;
    /// Of its newest ref.
    WallTime modified_at{};
    bool is_detached = false;
    /// After a restore, or the end of the member's previous process, ClickHouse can have the
    /// table's parts in its caches, and a materialized view that reads it.
    bool is_resumed = false;
    /// By ref name.
    std::map<std::string, std::shared_ptr<PartHandle>> mutations;
  };
  /// Tells whether the follower's table of a name is still being changed.
  using UpdateProbe = std::function<bool(const TableName&)>;

  TablePromoter(HandoverContext& context, const TableDemoter& demoter,
                UpdateProbe is_replica_updating)
      : context_(context),
        demoter_(demoter),
        is_replica_updating_(std::move(is_replica_updating)) {}

  /// Loads the tables of one promotion in the background, and retries until that succeeds.
  void start_promotion(Member& member, std::vector<PromotedTable> tables);
  /// Makes the next promotion drop ClickHouse's caches of parts.
  void invalidate_part_caches() { unload_count_.reset(); }
  /// Call it if the table is handed over again.
  void cancel_table(const TableName& name);
  /// True until the last statement of a cancelled table has ended.
  [[nodiscard]] bool is_cancelling_table(const TableName& name) const {
    return cancelled_names_.contains(name);
  }

  /// True once every table is promoted, and its swap table has left the user's database.
  [[nodiscard]] bool is_idle() const { return running_promotion_count_ == 0; }
  [[nodiscard]] std::size_t get_pending_count() const { return tables_.size(); }
  /// The pending pool tables with PromotedTable::is_resumed.
  [[nodiscard]] std::vector<std::string> list_resumed_tables() const;
  /// Fails with a transient error, which names the cause, while `pool_table` is not writable yet.
  [[nodiscard]] Status check_promoted(const std::string& pool_table) const;
  [[nodiscard]] std::optional<HealthProblem> find_problem(Duration max_age) const;

 private:
  struct Table : PromotedTable {
    TimePoint start_time;
    std::string text;
    std::string uuid;
    std::string reserved_uuid;
    TableName swap_name;
    /// The follower's table, until that is retired.
    std::string view_uuid;
    /// It refuses inserts until its views are attached.
    bool is_constrained = false;
    /// The IDs of the INSERTs that may have missed one of its views.
    std::optional<std::set<std::string>> earlier_inserts;
    bool has_attached_view = false;
    /// The previous process may have loaded it with its insert barrier.
    bool was_constrained = false;
    /// The statements that have failed to drop its constraint.
    int alter_failure_count = 0;
    bool is_cancelled = false;
    std::string mutation_text;
    /// The tables of its promotion that it can read. Their follower's tables may be stale.
    std::vector<std::shared_ptr<const Table>> dependencies;
    /// Those of them that can also read this table, which cannot all be loaded before it. Its
    /// merges and mutations are refused until they are.
    std::vector<std::shared_ptr<const Table>> cyclic_dependencies;
    /// Also set for a resumed table with a TTL, until the stops of its merges have been replayed.
    bool are_merges_blocked = false;
    /// Its exchange has ended, or it is loaded only after the tables that views can read.
    bool is_readable = false;
    std::optional<Error> error;
  };
  using TablePointer = std::shared_ptr<Table>;
  /// By pool table.
  using Tables = std::map<std::string, TablePointer>;
  using Step = Task<Status> (TablePromoter::*)(Table&);

  static void add_dependencies(const Tables& tables);
  Task<> promote_tables(Tables tables);
  Task<> promote_group(const ViewGraph& graph, const Tables& tables, std::set<std::string> group);
  /// Retries until the step succeeds, or the table is cancelled. A group keeps its `slot` between
  /// steps, so that it does not queue behind later groups, but not while it waits for a retry.
  Task<> run_step(Step step, Table& table, std::optional<Semaphore::Permit>& slot);
  Task<> wait_for_dependencies(const Table& table, std::optional<Semaphore::Permit>& slot,
                               bool includes_cycles = false);
  Task<> finish_table(TablePointer table);

  Task<Status> read_definition(Table& table);
  Task<Status> add_database(std::string database);
  /// Returns false if ClickHouse has loaded the table, or if that no longer exists.
  Task<Result<bool>> prepare_load(Table& table);
  Task<Status> exchange_table(Table& table);
  /// Replaces the follower's table with a placeholder, which does not count against
  /// `max_table_num_to_throw`, and drops it.
  Task<Status> drop_follower_table(Table& table);
  Task<Status> attach_table(Table& table);
  Task<Status> release_view_source(Table& view);
  Task<Status> check_earlier_inserts(Table& table);
  Task<Status> drop_constraint(Table& table);
  Task<Status> unblock_merges(Table& table);
  Task<Status> replay_merge_stops(Table& table);
  Task<Status> remove_swap_table(Table& table);

  HandoverContext& context_;
  Catalog& catalog_ = context_.catalog;
  const TableDemoter& demoter_;
  UpdateProbe is_replica_updating_;
  MergeStopReplayer merge_stops_{context_.runtime, context_.statements.get_connection()};
  Member* member_ = nullptr;
  Tables tables_;
  std::size_t running_promotion_count_ = 0;
  std::multiset<TableName> cancelled_names_;
  Semaphore step_slots_{context_.runtime, 64};
  // These statements need only CPU time. More would delay the first tables, and finish the last
  // ones no sooner.
  Semaphore preparation_slots_{context_.runtime, 4};
  Semaphore setup_mutex_{context_.runtime, 1};
  /// The demoter's count when the part caches were last dropped.
  std::optional<std::uint64_t> unload_count_ = 0;
};

}  // namespace blobpool::clickhouse
