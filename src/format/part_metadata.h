#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace blobpool {

/// The file in which a mount describes the entries of a part. Each record ends with NUL.
inline constexpr std::string_view kMetadataFileName = ".blobpool-metadata";

/// Its text is "MODE NANOSECONDS PATH".
struct MetadataRecord {
  std::uint32_t mode = 0;
  std::int64_t nanoseconds = 0;
  std::string_view path;
};

std::optional<MetadataRecord> parse_metadata_record(std::string_view text);
/// Whether `text` is a valid content of kMetadataFileName.
bool is_metadata_text(std::string_view text);
/// Returns `text` without the records of the selected paths. Invalid text is returned unchanged.
std::string remove_metadata_records(std::string_view text,
                                    const std::function<bool(const std::string&)>& is_selected);

}  // namespace blobpool
