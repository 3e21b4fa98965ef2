#include "format/keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace blobpool {
namespace {

constexpr std::size_t kGenerationDigitCount = 10;
constexpr std::string_view kHexDigits = "0123456789abcdef";
/// By character; 255 for one that is no digit.
constexpr auto kHexDigitValues = [] {
  std::array<std::uint8_t, 256> values{};
  for (std::size_t index = 0; index < values.size(); ++index) {
    values.at(index) = static_cast<std::uint8_t>(kHexDigits.find(static_cast<char>(index)));
  }
  return values;
}();

/// False for the directories of another pool whose prefix is under this pool's `logs/`.
bool is_content_directory(std::string_view directory) {
  if (directory.empty() || directory == kNodePackPrefix) return true;
  return absl::ConsumeSuffix(&directory, "/") &&
         (!absl::ConsumePrefix(&directory, "logs/") || parse_namespace_id(directory));
}

}  // namespace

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

std::string make_node_pack_key(const ContentKey& key) {
  return fmt::format("{}{}", kNodePackPrefix, format_content_key(key));
}

std::string make_index_key(const ContentKey& key) { return "index/" + format_content_key(key); }

std::string format_generation(Generation generation) {
  return fmt::format("{:0{}}", generation, kGenerationDigitCount);
}

std::optional<ContentKey> parse_content_key(std::string_view object_key) {
  // The collector parses a million keys a second, so this allocates nothing.
  constexpr std::size_t kHashSize = 2 * Hash::kSize;
  constexpr std::size_t kKeySize = kGenerationDigitCount + 1 + kHashSize;
  if (object_key.size() < kKeySize) return std::nullopt;
  const std::string_view directory = object_key.substr(0, object_key.size() - kKeySize);
  const std::string_view generation = object_key.substr(directory.size(), kGenerationDigitCount);
  const std::string_view hash = object_key.substr(object_key.size() - kHashSize);
  ContentKey key;
  bool is_valid = is_content_directory(directory) &&
                  object_key[directory.size() + kGenerationDigitCount] == '/' &&
                  std::ranges::all_of(generation, absl::ascii_isdigit) &&
                  absl::SimpleAtoi(generation, &key.generation);
  for (std::size_t index = 0; index < kHashSize; ++index) {
    const std::uint8_t value = kHexDigitValues.at(static_cast<unsigned char>(hash[index]));
    is_valid = is_valid && value < kHexDigits.size();
    unsigned char& byte = key.hash.bytes.at(index / 2);
    byte = (byte * kHexDigits.size()) + value;
  }
  return is_valid ? std::optional(key) : std::nullopt;
}

}  // namespace blobpool
