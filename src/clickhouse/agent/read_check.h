#pragma once

#include <optional>
#include <string>

#include "clickhouse/agent/replica.h"

namespace blobpool::clickhouse {

/// What a load balancer requires of a reader. By default, no table is stale or absent, except for
/// the causes that every reader shares: the time of its load, and several writers of its name.
struct ReadCheck {
  /// Only the tables that match count, and without those exceptions.
  std::optional<std::string> table_pattern;
  /// Tables may be stale by any time, if the agent receives their changes.
  bool allows_stale_tables = false;
};

/// Fails with a transient error unless the replicas satisfy `check`. `has_loaded_tables` tells
/// whether ClickHouse has once had all of them. No message names a table.
Status check_replicas(const Replica::Context& context, const ReadCheck& check,
                      bool has_loaded_tables);

}  // namespace blobpool::clickhouse
