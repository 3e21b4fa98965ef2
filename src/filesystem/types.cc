#include "filesystem/types.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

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
  const std::vector<std::string_view> fields = absl::StrSplit(encoded, absl::MaxSplits(' ', 2));
  std::uint32_t mode = 0;
  std::int64_t nanoseconds = 0;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &mode) ||
      !absl::SimpleAtoi(fields[1], &nanoseconds)) {
    return std::nullopt;
  }
  Metadata metadata{NodeType::file, static_cast<std::uint16_t>(mode & ALLPERMS),
                    FileTime(FileTime::duration(nanoseconds))};
  if (S_ISDIR(mode)) metadata.type = NodeType::directory;
  if (S_ISLNK(mode)) metadata.type = NodeType::symlink;
  return std::pair(metadata, fields.size() > 2 ? fields[2] : "");
}

}  // namespace blobpool::filesystem
