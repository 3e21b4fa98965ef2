#pragma once

#include <list>
#include <memory>
#include <optional>

#include "blobpool/member.h"
#include "member/services.h"
#include "member/snapshots/scheduler.h"
#include "member/writer_synchronizer.h"
#include "replication/handover/failover.h"
#include "store/scheduler/request_scheduler.h"

namespace blobpool {

/// Opens the pool, and then moves each call to the runtime's thread and to the module that
/// implements it. Construct it on that thread.
class MemberCore : public Member {
 public:
  MemberCore(MemberEnvironment environment, MemberOptions options);

  Task<MemberStatus> get_status() override;
  Task<Result<MemberStatus>> fetch_peer_status(std::string address, Duration timeout) override;
  Task<Result<Bytes>> call_peer_host(std::string address, Bytes request, Duration timeout) override;
  Task<Status> synchronize_with_writers(Duration timeout) override;
  Task<Status> wait_until_live(Duration timeout) override;
  Task<Result<std::shared_ptr<PartWriter>>> begin_part(std::string table) override;
  Task<Result<CommitResult>> commit(CommitRequest request) override;
  Task<Result<CommitResult>> find_commit(std::string idempotency_key) override;
  Task<Result<std::vector<TableInfo>>> list_tables(ListOptions options) override;
  Task<Result<std::vector<PartInfo>>> list_parts(std::string table, ListOptions options) override;
  Task<Result<std::shared_ptr<PartListing>>> open_listing(std::string table,
                                                          ListOptions options) override;
  Task<Result<PartInfo>> find_part(std::string table, std::string part,
                                   ReadOptions options) override;
  Task<Result<std::shared_ptr<const PartReader>>> open_part(std::string table, std::string part,
                                                            ReadOptions options) override;
  Task<Result<ChangeList>> read_changes(std::string after_position, Duration timeout) override;
  Task<Result<std::shared_ptr<PartFeed>>> open_part_feed() override;
  Task<Result<std::shared_ptr<TableFeed>>> open_table_feed(TableFeedOptions options) override;
  Task<Result<CommitResult>> create_snapshot(std::string name, std::string table,
                                             std::string idempotency_key) override;
  Task<Result<RestoreResult>> restore_snapshot(std::string name, std::string idempotency_key,
                                               RestoreOptions options) override;
  Task<Result<CommitResult>> delete_snapshot(std::string name,
                                             std::string idempotency_key) override;
  Task<Result<std::vector<SnapshotInfo>>> list_snapshots() override;
  Task<Status> set_follow_rules(std::vector<FollowRule> rules) override;
  Task<Status> configure_follow_rules(std::vector<FollowRule> rules) override;
  Task<Result<Promotion>> promote(std::string old_writer, PromotionOptions options) override;
  Task<Status> claim_tables(std::vector<TableClaim> claims) override;
  Task<Result<std::vector<CatalogTable>>> list_catalog() override;
  Task<Status> select_writer(std::string table) override;
  Task<Result<std::vector<WriterPart>>> list_writer_parts(
      std::string writer, std::vector<PartSelector> selectors) override;
  Task<Result<TableAccess>> get_table_access(std::string table) override;
  Task<Status> set_handover_listener(std::shared_ptr<HandoverListener> listener) override;
  Task<Status> set_host_problems(std::vector<HealthProblem> problems) override;
  Task<Result<Maintenance*>> get_maintenance() override;
  Task<Result<Bytes>> handle_peer_message(Bytes message) override;
  Task<Status> release(Duration timeout) override;

 private:
  Task<Result<std::shared_ptr<TableFeed>>> open_feed(std::optional<TableFeedOptions> options);
  /// See HandoverListener::commit_buffered_changes(). Call it on the runtime.
  Task<Status> commit_buffered_changes(std::optional<std::vector<RefName>> names);
  Task<Status> poll_until_live(Duration timeout);
  /// Runs `function(services, arguments...)`, which returns a Result or a Task of one, on the
  /// runtime. `stop_error` is the error if the runtime stops meanwhile.
  template <typename T, ErrorCode stop_error = ErrorCode::not_mounted, typename Function,
            typename... Arguments>
  Task<Result<T>> call_services(Function function, Arguments... arguments);

  Task<> open_pool();
  void start_failovers(Services& services);
  [[nodiscard]] MemberStatus describe_status() const;

  MemberEnvironment environment_;
  Runtime& runtime_;
  MemberOptions options_;
  std::unique_ptr<RequestScheduler> scheduler_;
  std::optional<Services> services_;
  std::optional<SnapshotScheduler> snapshot_scheduler_;
  std::optional<WriterSynchronizer> writer_synchronizer_;
  std::list<Failover> failovers_;
  std::shared_ptr<HandoverListener> listener_;
  std::vector<HealthProblem> host_problems_;
  /// Why the pool is not open.
  std::optional<Error> open_error_;
  bool has_failed_ = false;
};

}  // namespace blobpool
