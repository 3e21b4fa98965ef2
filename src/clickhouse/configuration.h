#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {

/// Each shard of the views is a disk, because ClickHouse refreshes all tables of a disk together.
std::string make_view_disk_name(std::size_t shard);

/// Returns the `config.d` and `users.d` file of the ClickHouse that uses the mount at the absolute
/// path `mount_directory`. It is the same for writers and followers.
std::string format_configuration(const std::filesystem::path& mount_directory);

}  // namespace blobpool::clickhouse
