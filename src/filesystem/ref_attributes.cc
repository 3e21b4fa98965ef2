#include "filesystem/ref_attributes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include "format/object_part.h"
#include "s3/object_attributes.h"

namespace blobpool::filesystem {
namespace {

// The description is "fs1 MODE NANOSECONDS TAG". An object has it in a field that no S3 client can
// set, because only standard and x-amz-meta-* fields are stored.
constexpr std::string_view kDescriptionPrefix = "fs1 ";
constexpr std::string_view kDescriptionField = "Blobpool-File";

void decode_description(std::string_view description, RefAttributes& attributes) {
  if (!absl::ConsumePrefix(&description, kDescriptionPrefix)) return;
  const auto decoded = decode_metadata(description);
  // A rename through another interface can add or remove the final "/" of a marker.
  if (decoded && decoded->first.is_directory() == attributes.metadata.is_directory()) {
    std::tie(attributes.metadata, attributes.tag) = *decoded;
  }
}

s3::ObjectInfo describe_without_own_fields(const PartInfo& part) {
  s3::ObjectInfo object = s3::describe_object(part).value_or(s3::ObjectInfo());
  std::erase_if(object.metadata, [](const auto& field) {
    return field.first == kDescriptionField || field.first == kInlineContentField;
  });
  return object;
}

}  // namespace

std::string encode_attributes(const RefAttributes& attributes, const Hash& content_hash,
                              const PartInfo* previous) {
  // A tag must be stored, whatever else the attributes had.
  if (!attributes.tag.empty()) previous = nullptr;
  const bool was_object = previous != nullptr && s3::is_object_part(*previous);
  const Metadata& metadata = attributes.metadata;
  std::string description =
      std::string(kDescriptionPrefix) + encode_metadata(metadata, attributes.tag);
  if (metadata.type == NodeType::directory && !attributes.is_marker) {
    const bool is_foreign = previous != nullptr && !was_object && !previous->attributes.empty() &&
                            !previous->attributes.starts_with(kDescriptionPrefix);
    return is_foreign ? previous->attributes : description;
  }

  s3::ObjectInfo object = was_object ? describe_without_own_fields(*previous) : s3::ObjectInfo();
  if (object.etag.empty()) object.etag = s3::make_opaque_etag(content_hash);
  object.last_modified =
      std::max(WallTime(), std::chrono::floor<WallTime::duration>(metadata.modified_at));
  object.metadata.emplace_back(kDescriptionField, std::move(description));
  if (attributes.inline_content) {
    object.metadata.emplace_back(kInlineContentField,
                                 absl::Base64Escape(*attributes.inline_content));
  }
  const std::string encoded = s3::encode_attributes(object);
  // The header fields of a client can leave no space for the description.
  return was_object && encoded.size() > kMaxAttributesSize ? previous->attributes : encoded;
}

RefAttributes decode_attributes(const PartInfo& part) {
  RefAttributes attributes{{NodeType::directory, kDefaultDirectoryMode, part.modified_at}};
  if (!s3::is_object_part(part)) {
    decode_description(part.attributes, attributes);
    return attributes;
  }
  attributes.is_marker = part.name.ends_with('/');
  if (!attributes.is_marker) attributes.metadata = {.modified_at = part.modified_at};
  for (const auto& [name, value] : s3::describe_object(part).value_or(s3::ObjectInfo()).metadata) {
    std::string content;
    if (name == kDescriptionField) decode_description(value, attributes);
    if (name == kInlineContentField && !part.is_conflicted &&
        absl::Base64Unescape(value, &content)) {
      attributes.inline_content = std::move(content);
    }
  }
  return attributes;
}

}  // namespace blobpool::filesystem
