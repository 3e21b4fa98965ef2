#pragma once

#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// Registers `uuid` in a running ClickHouse, which loads a stored definition only if it knows that.
Task<Status> reserve_uuid(const QueryRunner& run_query, std::string uuid);

}  // namespace blobpool::clickhouse
