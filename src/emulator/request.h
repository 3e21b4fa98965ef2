#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace blobpool::emulator {

/// The request classes of statistics, prices and fault rules. A copy and each step of a multipart
/// upload is a `put`; a batch delete is one `remove`.
enum class RequestKind : std::uint8_t { put, get, head, list, remove };
inline constexpr std::array<std::string_view, 5> kRequestKindNames = {"PUT", "GET", "HEAD", "LIST",
                                                                      "DELETE"};

inline bool is_write(RequestKind kind) {
  return kind == RequestKind::put || kind == RequestKind::remove;
}

struct RequestInfo {
  RequestKind kind = RequestKind::get;
  std::string access_key;
  /// The object's key, the prefix of a listing, or the keys of a batch delete.
  std::vector<std::string> keys;
  bool is_conditional = false;
  std::uint64_t body_size = 0;
};

/// Returns `key` up to and including its last "/".
inline std::string_view get_key_directory(std::string_view key) {
  return key.substr(0, key.rfind('/') + 1);
}

}  // namespace blobpool::emulator
