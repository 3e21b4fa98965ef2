#pragma once

#include <memory>
#include <optional>
#include <string>

#include "format/pool.h"
#include "refs/state/namespace_summary.h"

namespace blobpool {

/// What a member asks of the writer whose tables it takes over.
struct HandoverRequest {
  std::string old_writer;
  NamespaceId old_namespace_id{};
  std::string new_writer;
  std::string table_pattern;
  /// The new writer's handovers, and its version vectors of the matching tables.
  SummaryRecords known;
};

/// Returns the handovers to append to the old writer's log, whose summary is `summary`, as
/// transaction `sequence`: those that only the new writer knows, and last the new one. Returns none
/// if the new writer already has the tables. Errors are those of Member::promote().
Result<std::vector<Handover>> plan_handover(const HandoverRequest& request,
                                            const NamespaceSummary& summary,
                                            const std::shared_ptr<const PoolState>& pool_state,
                                            Sequence sequence);

/// Returns what `summary` contributes to the plan of a handover.
SummaryRecords select_handover_records(const NamespaceSummary& summary,
                                       const std::string& table_pattern);

}  // namespace blobpool
