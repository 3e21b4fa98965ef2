#include "s3/object_attributes.h"

#include <absl/strings/str_split.h>

#include "http/fields.h"

namespace blobpool::s3 {
namespace {

// The attributes are lines: the tag with the format version, the ETag, the time in milliseconds,
// and one NAME:VALUE per metadata field. A header field cannot contain a line break.
constexpr std::string_view kAttributesTag = "s3v";
constexpr std::string_view kCurrentVersion = "s3v1";
constexpr std::size_t kFixedLineCount = 3;

}  // namespace

bool is_object_part(const PartInfo& part) { return part.attributes.starts_with(kAttributesTag); }

std::string encode_attributes(const ObjectInfo& info) {
  std::string text = fmt::format("{}\n{}\n{}", kCurrentVersion, info.etag,
                                 info.last_modified.time_since_epoch().count());
  for (const auto& [name, value] : info.metadata) text += fmt::format("\n{}:{}", name, value);
  return text;
}

Result<ObjectInfo> describe_object(const PartInfo& part) {
  const std::vector<std::string_view> lines = absl::StrSplit(part.attributes, '\n');
  if (lines.size() < kFixedLineCount || lines[0] != kCurrentVersion) {
    return make_error(ErrorCode::unsupported,
                      "key={} has attributes of format={:?}; this build reads {}", part.name,
                      lines[0], kCurrentVersion);
  }
  const WallTime time(WallTime::duration(http::parse_decimal(lines[2]).value_or(0)));
  // A restore, rename or relink copies the attributes. A ref of format version 1 has no time.
  ObjectInfo info{part.byte_count, std::string(lines[1]), std::max(time, part.modified_at)};
  for (const std::string_view line : std::span(lines).subspan(kFixedLineCount)) {
    const std::pair<std::string, std::string> field = absl::StrSplit(line, absl::MaxSplits(':', 1));
    info.metadata.push_back(field);
  }
  return info;
}

// The suffix of a multipart ETag tells clients that it is not an MD5.
std::string make_opaque_etag(const Hash& hash) {
  return fmt::format("\"{:.32}-1\"", hash.to_hex());
}

}  // namespace blobpool::s3
