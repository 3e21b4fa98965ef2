#pragma once

#include <map>
#include <set>
#include <string>

#include "api/table_health_documents.h"
#include "clickhouse/agent/replica.h"

// Describes to operators what ClickHouse has of each table.

namespace blobpool::clickhouse {

/// By pool table. Omits the tables that ClickHouse has exactly as the member does.
using TableConditions = std::map<std::string, api::TableCondition>;

/// Returns why ClickHouse lacks changes of `replica`. `agent_error` is that of the last
/// maintenance.
std::string describe_lag_cause(const Replica::Context& context, const TableName& name,
                               const Replica& replica, const std::optional<Error>& agent_error);

/// Sends no statement. `unloaded_uuids` are the own tables that need a restart of ClickHouse.
TableConditions list_table_conditions(const Replica::Context& context,
                                      const std::optional<Error>& agent_error,
                                      bool is_server_answering,
                                      const std::set<std::string>& unloaded_uuids);

}  // namespace blobpool::clickhouse
