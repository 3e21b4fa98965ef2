#pragma once

#include "blobpool/part_feed.h"

namespace blobpool::clickhouse {

/// Reads and verifies the marks from which ClickHouse takes the granules when it loads `part`.
Task<Status> prefetch_granule_marks(std::shared_ptr<PartHandle> part);

Task<Result<bool>> is_empty_part(std::shared_ptr<PartHandle> part);

}  // namespace blobpool::clickhouse
