#pragma once

#include <map>

#include "api/documents.h"

namespace blobpool::api {

struct ClickHouseConfigDocument {
  /// An XML file for ClickHouse's config.d.
  std::string config;
};
BOOST_DESCRIBE_STRUCT(ClickHouseConfigDocument, (), (config))

/// The state of the schema agent.
struct ClickHouseStatusDocument {
  bool is_connected = false;
  /// Why the last check of ClickHouse has failed, or empty.
  std::string error;
  /// The followed tables, views and dictionaries.
  std::uint64_t table_count = 0;
  /// Those with changes that ClickHouse has not loaded.
  std::uint64_t pending_table_count = 0;
  /// Why a table is absent or stale, by DATABASE.TABLE.
  std::map<std::string, std::string> table_errors;
};
BOOST_DESCRIBE_STRUCT(ClickHouseStatusDocument, (),
                      (is_connected, error, table_count, pending_table_count, table_errors))

}  // namespace blobpool::api
