#pragma once

#include <string_view>

#include "clickhouse/sql/classifier.h"

// The engines, clauses and settings of ClickHouse 26.7 that the classifier knows. A system test
// compares them with ClickHouse's own lists.

namespace blobpool::clickhouse {

/// Returns `other` for an external or unknown engine.
TableKind get_engine_kind(std::string_view engine);

/// Whether `engine` only passes rows to its materialized views. It must not run while one of them
/// is absent, because it would discard that view's rows.
bool is_view_source_engine(std::string_view engine);

/// Whether `engine` keeps its rows in memory or in another system.
bool is_external_table_engine(std::string_view engine);
bool is_external_database_engine(std::string_view engine);

/// `keyword` is the first of a clause of a MergeTree table or a materialized view.
bool is_supported_clause(std::string_view keyword);
/// Whether a table with any value of the setting `name` writes its files as the mount expects.
bool is_supported_merge_tree_setting(std::string_view name);
bool is_supported_file_engine_setting(std::string_view name);

}  // namespace blobpool::clickhouse
