#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>

#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {

/// The row filter of the scratch database.
inline constexpr std::string_view kScratchFilter =
    "throwIf(1, 'this table is internal to blobpool')";

/// Each shard of the views is a disk, because ClickHouse refreshes all tables of a disk together.
std::string make_view_disk_name(std::size_t shard);

/// Returns the `config.d` and `users.d` file of the ClickHouse that uses the mount at the absolute
/// path `mount_directory`, of the member at `member_url`. It is the same for writers and followers.
/// It keeps `system_logs`, which are names of XML elements, on the local disk.
std::string format_configuration(const std::filesystem::path& mount_directory,
                                 std::string_view member_url,
                                 std::span<const std::string> system_logs);

}  // namespace blobpool::clickhouse
