#pragma once

#include "clickhouse/agent/query_canceller.h"
#include "clickhouse/reconciler/handover_context.h"

namespace blobpool::clickhouse {

/// ClickHouse keeps the error of a dictionary's load, and of a view's refresh, until their next
/// period, and postpones a failed mutation. This task repeats those that an outage or a placeholder
/// has failed.
Task<> repeat_failed_loads(HandoverContext context, QueryCanceller& canceller);

}  // namespace blobpool::clickhouse
