#pragma once

#include <string_view>

#include "clickhouse/disk/file_system_types.h"
#include "clickhouse/disk/part_name.h"

namespace blobpool::clickhouse {

inline constexpr std::string_view kInsertPrefix = "tmp_insert_";

/// [PREFIX_]PARTITION_MIN_MAX_LEVEL[_MUTATION], or a name that ClickHouse derives from that.
bool is_part_name(std::string_view name);

/// Publishes the committed `tmp_insert_*` parts of a table's directory, in their order, with block
/// numbers above every block and mutation. Their INSERTs may have been acknowledged.
void publish_committed_inserts(Tree& tree, Node& directory, std::vector<NodePointer> inserts);

/// False if that is unknown, or if there are under ten: only the size of the count is in memory.
bool has_rows(const Node& part);

/// True if `part`, which a mutation has just published, is the last that some mutation lacked.
bool completes_mutation(const Node& part);

}  // namespace blobpool::clickhouse
