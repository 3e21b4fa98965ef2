#pragma once

#include <string_view>

#include "clickhouse/disk/file_system_types.h"

// The table engines that keep their rows in files of the table's directory, and not in parts.

namespace blobpool::clickhouse {

/// Log, TinyLog and StripeLog append to their files, and end an INSERT by replacing this one.
inline constexpr std::string_view kLogSizesFile = "sizes.json";
/// Set and Join write each INSERT's file here first. Without the directory they load no file.
inline constexpr std::string_view kSetStagingDirectory = "tmp";

/// NUMBER.bin, which has the rows of one INSERT into a Set or Join table.
bool is_set_file_name(std::string_view name);

/// Whether the definition `statement` has one of these engines, File or EmbeddedRocksDB.
bool has_file_engine(std::string_view statement);
/// Logs the cause and fails if the table of the definition `statement` would keep its rows on the
/// local disk without naming that disk. On another machine it would be empty, or fail the start.
FileStatus check_engine_disk(std::string_view table, std::string_view statement);

}  // namespace blobpool::clickhouse
