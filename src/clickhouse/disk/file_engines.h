#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

// The table engines that keep their rows in files of the table's directory, and not in parts.

namespace blobpool::clickhouse {

/// Log, TinyLog and StripeLog append to their files, and end an INSERT by replacing this one.
inline constexpr std::string_view kLogSizesFile = "sizes.json";
inline constexpr std::string_view kLogStagingSizesFile = "tmp_sizes.json";
/// The first query of a StripeLog table reads it to its end.
inline constexpr std::string_view kStripeLogIndexFile = "index.mrk";
/// Set and Join write each INSERT's file here first. Without the directory they load no file.
inline constexpr std::string_view kSetStagingDirectory = "tmp";

constexpr bool is_log_data_file_name(std::string_view name) {
  return name.ends_with(".bin") || name.ends_with(".mrk");
}

/// Returns the size that `sizes`, the text of kLogSizesFile, records for the file `name`.
std::optional<std::uint64_t> find_log_file_size(std::string_view sizes, std::string_view name);

/// NUMBER.bin, which has the rows of one INSERT into a Set or Join table.
bool is_set_file_name(std::string_view name);

}  // namespace blobpool::clickhouse
