#pragma once

#include <filesystem>

#include "clickhouse/reconciler/handover_context.h"

namespace blobpool::clickhouse {

/// ClickHouse removes the files of a dropped table minutes later. At its start it resumes that only
/// for the definitions on the pool's disk, so a table of a local database would keep its files.
///
/// This task removes such a table from every disk. Its evidence is the definition that the DROP has
/// moved into `metadata_dropped`, because the table of a detached database is unlisted too.
Task<> complete_abandoned_drops(const HandoverContext& context, Connection& connection,
                                std::filesystem::path mount_directory);

}  // namespace blobpool::clickhouse
