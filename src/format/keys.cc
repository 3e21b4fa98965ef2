#include "format/keys.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <utility>
#include <vector>

namespace blobpool {

std::string format_content_key(const ContentKey& key) {
  return fmt::format("{}/{}", format_generation(key.generation), key.hash.to_hex());
}

std::string format_as(NamespaceId id) { return fmt::format("{:016x}", std::to_underlying(id)); }

std::optional<NamespaceId> parse_namespace_id(std::string_view text) {
  std::uint64_t value = 0;
  if (!absl::SimpleHexAtoi(text, &value) || format_as(NamespaceId{value}) != text) {
    return std::nullopt;
  }
  return NamespaceId{value};
}

std::string make_head_key(NamespaceId id) { return fmt::format("heads/{}", id); }

std::string make_blob_key(const BlobKey& key) {
  return fmt::format("blobs/{:x}/{}", key.hash.bytes[0] >> 4U, format_content_key(key));
}

std::string make_log_key(NamespaceId id, const ContentKey& key) {
  return fmt::format("logs/{}/{}", id, format_content_key(key));
}

std::string make_index_key(const ContentKey& key) { return "index/" + format_content_key(key); }

std::string format_generation(Generation generation) { return fmt::format("{:010}", generation); }

std::optional<ContentKey> parse_content_key(std::string_view object_key) {
  const std::vector<std::string_view> components = absl::StrSplit(object_key, '/');
  if (components.size() < 2) return std::nullopt;
  const std::optional<Hash> hash = Hash::parse_hex(components.back());
  Generation generation = 0;
  if (!hash || !absl::SimpleAtoi(components[components.size() - 2], &generation)) {
    return std::nullopt;
  }
  const ContentKey key{generation, *hash};
  if (!object_key.ends_with(format_content_key(key))) return std::nullopt;
  return key;
}

}  // namespace blobpool
