#pragma once

#include <map>
#include <string>

#include "blobpool/part_feed.h"

namespace blobpool::clickhouse {

/// Reads and verifies the marks from which ClickHouse takes the granules when it loads `part`.
Task<Status> prefetch_granule_marks(std::shared_ptr<PartHandle> part);

Task<Result<bool>> is_empty_part(std::shared_ptr<PartHandle> part);

/// Returns the content of each file, by its path.
Task<Result<std::map<std::string, std::string>>> read_part_files(std::shared_ptr<PartHandle> part);

}  // namespace blobpool::clickhouse
