#pragma once

#include "clickhouse/disk/file_system_types.h"

// The evidence that ClickHouse has written every byte of a staged part. The close of a file is
// none, because a kill or an exception closes it too, perhaps between two of its writes.

namespace blobpool::clickhouse {

/// For an insert or a merge, which writes kChecksumsFile last.
bool has_complete_checksums(const Node& staging);
/// For a mutation, which can write the files that kChecksumsFile does not list after that one. It
/// creates all of them before it finishes the first.
bool has_complete_metadata(const Node& staging);

}  // namespace blobpool::clickhouse
