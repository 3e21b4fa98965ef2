#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "blobpool/handover.h"
#include "format/pool.h"
#include "refs/state/namespace_summary.h"
#include "replication/follow/table_writers.h"

namespace blobpool {

/// What a member asks of the writer whose tables it takes over.
struct HandoverRequest {
  std::string old_writer;
  NamespaceId old_namespace_id{};
  std::string new_writer;
  PromotionOptions options;
  /// The new writer's handovers, and its version vectors of the matching tables.
  SummaryRecords known;
  /// The pattern is one name, which moves although the old writer has no such table.
  bool is_name_claim = false;
  /// The name checksums of the matching tables that the new writer writes, but has no own part of.
  std::set<std::uint64_t> unused_tables;
  /// Of those, the dropped tables that the options include. The handover covers their names.
  std::set<std::uint64_t> reusable_tables;
};

/// Returns the handovers to append to the old writer's log, whose summary is `summary`, as
/// transaction `sequence`: those that only the new writer knows, and last the new ones. Returns
/// none if the new writer already has the tables. Errors are those of Member::promote().
Result<std::vector<Handover>> plan_handover(const HandoverRequest& request,
                                            const NamespaceSummary& summary,
                                            const std::shared_ptr<const PoolState>& pool_state,
                                            Sequence sequence);

/// Returns what `summary` contributes to the plan of a handover.
SummaryRecords select_handover_records(const NamespaceSummary& summary,
                                       const PromotionOptions& options);

using TablePredicate = std::function<bool(const std::string& table)>;
/// Returns the handover that lets `member` create matching tables, for the transaction `version` of
/// its own log. Every name starts with the right to write every table, so it takes that right from
/// an unused name. It covers a known table only if that `is_granted`, and needs no acceptance.
Handover make_creation_grant(const std::string& member, const std::string& pattern, Version version,
                             const NamespaceSummary& summary,
                             const TablePredicate& is_granted = {});
bool is_creation_grant(const Handover& handover);
/// Returns a grant that covers no table. It records that `new_name` is that of a taken table.
Handover make_rename_record(const std::string& member, const std::string& new_name, Version version,
                            const NamespaceSummary& summary);
/// True if a member other than `member` has written `table`, under this name or an earlier one.
bool is_taken_table(const NamespaceSummary& summary, const TableWriters& writers,
                    const std::string& table, const std::string& member);

/// True if `member` was already a writer of `table` when it last took that over.
bool is_shared_table(const HandoverSet& handovers, const std::string& table,
                     const std::string& member);

/// True if `table` matches the pattern, or is included.
bool is_table_selected(const PromotionOptions& options, const std::string& table);
/// Returns the handovers and version vectors of both arguments.
NamespaceSummary merge_handover_records(const NamespaceSummary& summary,
                                        const SummaryRecords& records);
/// Fails with `not_found` if the old writer has never been a member.
Status check_old_writer_known(const HandoverRequest& request, const PoolState& pool_state);

}  // namespace blobpool
