#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace blobpool {

/// A SHA-256 digest.
struct Hash {
  static constexpr std::size_t kSize = 32;
  std::array<unsigned char, kSize> bytes{};

  /// Both return nullopt if the argument has the wrong length or alphabet.
  static std::optional<Hash> parse_binary(std::string_view binary);
  static std::optional<Hash> parse_hex(std::string_view hex);

  [[nodiscard]] std::string_view get_view() const {
    return {reinterpret_cast<const char*>(bytes.data()), kSize};
  }
  [[nodiscard]] std::string to_hex() const;

  friend auto operator<=>(const Hash&, const Hash&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const Hash& hash) {
    return State::combine(std::move(state), hash.get_view());
  }
};

}  // namespace blobpool
