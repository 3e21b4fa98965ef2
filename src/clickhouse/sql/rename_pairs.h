#pragma once

#include <optional>
#include <vector>

#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

struct RenamePair {
  TableName source;
  TableName target;
  bool has_if_exists = false;
};

/// Parses [DATABASE.]TABLE at the start of `tokens`, and removes it.
std::optional<TableName> consume_table_name(Tokens& tokens, std::string_view database);

/// Returns the pairs of a RENAME or EXCHANGE that ClickHouse has formatted. `database` is the
/// current one. Returns none for any other text.
std::vector<RenamePair> parse_rename_pairs(std::string_view statement, std::string_view database);

}  // namespace blobpool::clickhouse
