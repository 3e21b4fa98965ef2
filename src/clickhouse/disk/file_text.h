#pragma once

#include "clickhouse/disk/file_system_types.h"

namespace blobpool::clickhouse {

/// Returns nullopt unless `file` is in memory, as a definition is once it has been read.
std::optional<std::string> find_text(const Node& file);
/// ClickHouse keeps the result of a failed ALTER that changes only comments or settings.
bool is_alter_reverted_on_error(const Node& old_definition, const Node& new_definition);
/// Whether no query shows the result of a failed ALTER. Queries take a table's comments from
/// ClickHouse's memory, but its settings from its file.
bool is_alter_invisible_on_error(const Node& old_definition, const Node& new_definition);

}  // namespace blobpool::clickhouse
