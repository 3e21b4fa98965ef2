#include "s3/server/object_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "http/fields.h"
#include "s3/server/part_layout.h"

namespace blobpool::s3 {
namespace {

// Amazon S3's limits.
constexpr std::size_t kMaxUserMetadataSize = 2 * kKiB;
constexpr std::size_t kMaxStoredHeaderSize = 8 * kKiB;
constexpr std::size_t kMaxTagCount = 10;

constexpr std::string_view kTaggingField = "x-amz-tagging";
constexpr std::string_view kUserPrefix = "x-amz-meta-";
constexpr auto kStandardFields =
    std::to_array<std::string_view>({"cache-control", "content-disposition", "content-encoding",
                                     "content-language", "content-type", "expires"});

std::vector<std::string_view> split_list(std::string_view value) {
  std::vector<std::string_view> elements = absl::StrSplit(value, ',', absl::SkipWhitespace());
  for (std::string_view& element : elements) element = absl::StripAsciiWhitespace(element);
  return elements;
}

std::string remove_chunked_encoding(const std::string& value) {
  std::vector<std::string_view> encodings = split_list(value);
  return std::erase(encodings, "aws-chunked") == 0 ? value
                                                   : fmt::to_string(fmt::join(encodings, ", "));
}

bool contains_etag(std::string_view list, std::string_view etag) {
  return std::ranges::any_of(split_list(list), [&](std::string_view element) {
    return element == "*" || are_etags_equal(element, etag);
  });
}

}  // namespace

Reply<Metadata> extract_metadata(const http::Headers& headers) {
  Metadata metadata;
  std::size_t user_size = 0;
  std::size_t total_size = 0;
  for (const auto& [field_name, field_value] : headers.get_fields()) {
    std::string name = absl::AsciiStrToLower(field_name);
    const bool is_user_field = name.starts_with(kUserPrefix);
    if (!is_user_field && name != kTaggingField && !std::ranges::contains(kStandardFields, name)) {
      continue;
    }
    std::string value =
        name == "content-encoding" ? remove_chunked_encoding(field_value) : field_value;
    if (!is_user_field && value.empty()) continue;
    if (is_user_field) user_size += name.size() - kUserPrefix.size() + value.size();
    total_size += name.size() + value.size();
    metadata.emplace_back(std::move(name), std::move(value));
  }
  if (user_size > kMaxUserMetadataSize || total_size > kMaxStoredHeaderSize) {
    return make_service_error(400, "MetadataTooLarge",
                              "user_size={} (at most {}), total_size={} (at most {})", user_size,
                              kMaxUserMetadataSize, total_size, kMaxStoredHeaderSize);
  }
  RETURN_IF_ERROR(parse_tags(metadata));
  return metadata;
}

Reply<Metadata> select_copy_metadata(const http::Headers& headers, const Metadata& source) {
  const auto is_copied = [&](const Metadata::value_type& field) {
    const std::string& name = field.first;
    if (name.starts_with(kChecksumPrefix) || name == kPartSizesField) return true;
    return headers.find(name == kTaggingField ? "x-amz-tagging-directive"
                                              : "x-amz-metadata-directive") != "REPLACE";
  };
  ASSIGN_OR_RETURN(Metadata metadata, extract_metadata(headers));
  std::erase_if(metadata, is_copied);
  std::ranges::copy_if(source, std::back_inserter(metadata), is_copied);
  return metadata;
}

Reply<http::QueryParameters> parse_tags(const Metadata& metadata) {
  const std::optional<std::string_view> query = find_field(metadata, kTaggingField);
  if (!query) return {};
  Result<http::Target> target = http::parse_target(fmt::format("/?{}", *query));
  if (target && target->parameters.size() <= kMaxTagCount) return std::move(target->parameters);
  return make_service_error(400, "InvalidTag", "{}={:?} is not a URL query of at most {} tags",
                            kTaggingField, *query, kMaxTagCount);
}

void add_metadata_headers(const Request& request, const Metadata& metadata, bool is_whole_object,
                          http::Headers& headers) {
  const bool has_checksums =
      is_whole_object && request.headers.find("x-amz-checksum-mode") == "ENABLED";
  for (const auto& [name, value] : metadata) {
    if (name == kTaggingField || name == kPartSizesField) continue;
    if (has_checksums || !name.starts_with(kChecksumPrefix)) headers.add(name, value);
  }
  if (const auto tags = parse_tags(metadata); tags && !tags->empty()) {
    headers.add("x-amz-tagging-count", std::to_string(tags->size()));
  }
  if (!headers.find("content-type")) headers.add("Content-Type", "binary/octet-stream");
  for (const auto& [parameter, value] : request.target.parameters) {
    std::string_view name = parameter;
    if (absl::ConsumePrefix(&name, "response-") && std::ranges::contains(kStandardFields, name)) {
      headers.set(std::string(name), value);
    }
  }
}

// The order of evaluation is that of RFC 9110, section 13.2.2.
std::optional<UnmetCondition> find_unmet_condition(const http::Headers& headers,
                                                   std::string_view header_prefix,
                                                   const ObjectInfo& info) {
  std::string last_name;
  const auto find_header = [&](std::string_view name) {
    last_name = std::string(header_prefix).append(name);
    return headers.find(last_name);
  };
  const WallTime modified = std::chrono::floor<std::chrono::seconds>(info.last_modified);
  if (const auto etags = find_header("If-Match")) {
    if (!contains_etag(*etags, info.etag)) return UnmetCondition{last_name};
  } else if (const auto time = find_header("If-Unmodified-Since").and_then(http::parse_date)) {
    if (modified > *time) return UnmetCondition{last_name};
  }
  if (const auto etags = find_header("If-None-Match")) {
    if (contains_etag(*etags, info.etag)) return UnmetCondition{last_name, true};
  } else if (const auto time = find_header("If-Modified-Since").and_then(http::parse_date)) {
    if (modified <= *time) return UnmetCondition{last_name, true};
  }
  return std::nullopt;
}

}  // namespace blobpool::s3
