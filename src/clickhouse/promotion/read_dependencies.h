#pragma once

#include <map>
#include <set>
#include <string>

#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

using ReadDependencies = std::map<TableName, std::set<TableName>>;

/// Returns for each table the others that its text names, directly or through their texts. The
/// result has no cycle: it omits the pairs of tables that name each other.
ReadDependencies find_read_dependencies(const std::map<TableName, std::string>& texts);

}  // namespace blobpool::clickhouse
