#pragma once

#include <map>

#include "api/documents.h"

namespace blobpool::api {

struct PromotionRequestDocument {
  std::string from;
  /// A shell glob. Absent for all tables.
  std::optional<std::string> table;
  std::optional<bool> failback;
  std::optional<bool> dry_run;
};
BOOST_DESCRIBE_STRUCT(PromotionRequestDocument, (), (from, table, failback, dry_run))

struct PromotionDocument {
  std::string from;
  std::string to;
  bool is_dry_run = false;
  std::uint64_t term = 0;
  std::vector<std::string> tables;
  /// The ClickHouse tables that stay with the old writer, each with the reason.
  std::map<std::string, std::string> local_tables;
  /// ClickHouse writes the tables only after its next start.
  bool needs_clickhouse_start = false;
};
BOOST_DESCRIBE_STRUCT(PromotionDocument, (),
                      (from, to, is_dry_run, term, tables, local_tables, needs_clickhouse_start))

}  // namespace blobpool::api
