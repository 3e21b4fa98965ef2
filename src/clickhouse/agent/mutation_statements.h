#pragma once

#include "clickhouse/agent/connection.h"

namespace blobpool::clickhouse {

/// Cancels the statements that may wait for a mutation of the table `name`. They would report
/// success when it is detached.
Task<Status> cancel_mutation_statements(Connection& connection, TableName name);

}  // namespace blobpool::clickhouse
