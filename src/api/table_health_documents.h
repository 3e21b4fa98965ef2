#pragma once

#include <map>

#include "api/status_documents.h"

// The JSON documents about the state of tables. docs/monitoring.md lists the states.

namespace blobpool::api {

/// Of one table on one member.
struct TableCondition {
  std::string state;
  /// The member, and its ClickHouse, have every change that is older.
  double lag_seconds = 0;
  /// Empty for a healthy state.
  std::string cause;
};
BOOST_DESCRIBE_STRUCT(TableCondition, (), (state, lag_seconds, cause))

struct TableCopyDocument : TableCondition {
  std::string member;
};
BOOST_DESCRIBE_STRUCT(TableCopyDocument, (TableCondition), (member))

/// The condition is the worst of the catalog's and the members'.
struct TableHealthDocument : TableCondition {
  std::string name;
  std::vector<std::string> writers;
  /// As a writer has them, or else a follower.
  std::uint64_t part_count = 0;
  std::uint64_t bytes = 0;
  /// The members that have the table and answer, the worst first.
  std::vector<TableCopyDocument> copies;
};
BOOST_DESCRIBE_STRUCT(TableHealthDocument, (TableCondition),
                      (name, writers, part_count, bytes, copies))

/// Of all tables of a member, whatever the search.
struct MemberTablesDocument {
  std::string name;
  std::map<std::string, std::uint64_t> table_counts_by_state;
  double max_lag_seconds = 0;
  /// Why the member's tables are unknown.
  std::optional<std::string> error;
};
BOOST_DESCRIBE_STRUCT(MemberTablesDocument, (),
                      (name, table_counts_by_state, max_lag_seconds, error))

struct TableHealthListDocument {
  /// The tables that match the search, of which `tables` has the worst.
  std::uint64_t table_count = 0;
  std::vector<TableHealthDocument> tables;
  std::vector<MemberTablesDocument> members;
};
BOOST_DESCRIBE_STRUCT(TableHealthListDocument, (), (table_count, tables, members))

}  // namespace blobpool::api
