#include "s3/server/object_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "http/fields.h"

namespace blobpool::s3 {
namespace {

// Amazon S3's limits.
constexpr std::size_t kMaxUserMetadataSize = 2 * kKiB;
constexpr std::size_t kMaxStoredHeaderSize = 8 * kKiB;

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
    if (!is_user_field && !std::ranges::contains(kStandardFields, name)) continue;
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
  return metadata;
}

void add_metadata_headers(const Request& request, const Metadata& metadata, bool is_whole_object,
                          http::Headers& headers) {
  const bool has_checksums =
      is_whole_object && request.headers->find("x-amz-checksum-mode") == "ENABLED";
  for (const auto& [name, value] : metadata) {
    if (has_checksums || !name.starts_with("x-amz-checksum-")) headers.add(name, value);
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
ReadCondition evaluate_read_condition(const http::Headers& headers, std::string_view header_prefix,
                                      const ObjectInfo& info) {
  const auto find_header = [&](std::string_view name) {
    return headers.find(std::string(header_prefix).append(name));
  };
  const WallTime modified = std::chrono::floor<std::chrono::seconds>(info.last_modified);
  if (const auto etags = find_header("if-match")) {
    if (!contains_etag(*etags, info.etag)) return ReadCondition::failed;
  } else if (const auto time = find_header("if-unmodified-since").and_then(http::parse_date)) {
    if (modified > *time) return ReadCondition::failed;
  }
  if (const auto etags = find_header("if-none-match")) {
    if (contains_etag(*etags, info.etag)) return ReadCondition::not_modified;
  } else if (const auto time = find_header("if-modified-since").and_then(http::parse_date)) {
    if (modified <= *time) return ReadCondition::not_modified;
  }
  return ReadCondition::satisfied;
}

}  // namespace blobpool::s3
