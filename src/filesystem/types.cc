#include "filesystem/types.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "format/part_metadata.h"

namespace blobpool::filesystem {

std::uint32_t Metadata::get_posix_mode() const {
  if (type == NodeType::directory) return S_IFDIR | mode;
  return (type == NodeType::symlink ? S_IFLNK : S_IFREG) | mode;
}

std::string encode_metadata(const Metadata& metadata, std::string_view text) {
  return fmt::format("{} {}{}{}", metadata.get_posix_mode(),
                     metadata.modified_at.time_since_epoch().count(), text.empty() ? "" : " ",
                     text);
}

std::optional<std::pair<Metadata, std::string_view>> decode_metadata(std::string_view encoded) {
  const std::optional<MetadataRecord> record = parse_metadata_record(encoded);
  if (!record) return std::nullopt;
  const auto& [mode, nanoseconds, text] = *record;
  Metadata metadata{NodeType::file, static_cast<std::uint16_t>(mode & ALLPERMS),
                    FileTime(FileTime::duration(nanoseconds))};
  if (S_ISDIR(mode)) metadata.type = NodeType::directory;
  if (S_ISLNK(mode)) metadata.type = NodeType::symlink;
  return std::pair(metadata, text);
}

}  // namespace blobpool::filesystem
