#pragma once

#include "clickhouse/promotion/stored_definitions.h"
#include "filesystem/view_host.h"

namespace blobpool::clickhouse {

struct PromotionReport {
  Promotion promotion;
  /// Those that match the pattern, and stay with the old writer.
  LocalTables local_tables;
  /// Those of the promotion's tables that are ClickHouse's. Empty after a dry run.
  std::vector<std::string> defined_tables;
};

/// ClickHouse's `max_table_num_to_throw`, and the pool tables that count against it.
struct TableLimit {
  std::size_t max_table_count = 0;
  std::set<std::string> attached_tables;
};

/// What is known of the ClickHouse beside the promoted member.
struct NewWriter {
  filesystem::ViewHost* mount = nullptr;
  std::optional<TableLimit> table_limit;
  /// As Reconciler::wait_for_promoted_tables(). Empty if the member has no agent.
  std::function<Task<Result<bool>>(std::vector<std::string>)> wait_for_tables;
};

/// Member::promote(), but local tables stay with `old_writer`, and each materialized view moves
/// together with its source and its target. Fails with `conflict`, and has no effect, if a pattern
/// other than "*" selects a table whose view is local, or if `server` could not load a table.
/// A follower of a running writer takes many parts in batches; an error can then leave some moved.
Task<Result<PromotionReport>> promote_member(Member& member, NewWriter server,
                                             std::string old_writer, PromotionOptions options);

/// Adds to the excluded tables those that are local, and those that materialized views tie to one
/// that stays. A failover has no operator who could remove such an obstacle.
Task<Result<PromotionOptions>> exclude_immovable_tables(Member& member, std::string old_writer,
                                                        PromotionOptions options);

}  // namespace blobpool::clickhouse
