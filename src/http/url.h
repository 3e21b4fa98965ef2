#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::http {

using QueryParameters = std::vector<std::pair<std::string, std::string>>;

/// A request target with its percent-encoding removed. Dot segments are not resolved.
struct Target {
  /// Starts with "/".
  std::string path;
  /// The path split at each literal "/": "/a%2Fb/c/" gives "a/b", "c" and "".
  std::vector<std::string> segments;
  /// In wire order. "+" stands for a space, and a name without "=" has an empty value.
  QueryParameters parameters;

  [[nodiscard]] std::optional<std::string_view> find_parameter(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> find_parameters(std::string_view name) const;
};

/// The parsers of this file fail with `invalid_argument`.
Result<Target> parse_target(std::string_view target);

/// Percent-encodes every byte except letters, digits and "-._~".
std::string encode_component(std::string_view text);
/// As encode_component, but "/" stays literal.
std::string encode_path(std::string_view path);
Result<std::string> decode_component(std::string_view text, bool is_plus_space = false);
/// Returns "?name=value&...", encoded, or an empty string if there are no parameters.
std::string format_query(const QueryParameters& parameters);

struct HostPort {
  /// An IPv6 address has no brackets here.
  std::string host;
  std::uint16_t port = 0;

  [[nodiscard]] std::string to_string() const;
  /// True for "localhost" and loopback addresses. Does not resolve names.
  [[nodiscard]] bool is_loopback() const;
};

/// Parses HOST:PORT or [IPV6]:PORT. The port may be absent only if there is a `default_port`.
Result<HostPort> parse_host_port(std::string_view text,
                                 std::optional<std::uint16_t> default_port = std::nullopt);

struct Origin {
  bool is_tls = false;
  HostPort address;

  /// The value of the Host header, which omits the scheme's default port.
  [[nodiscard]] std::string get_authority() const;
  [[nodiscard]] std::string to_string() const;
};

/// Parses http://HOST[:PORT] or https://HOST[:PORT], with an optional final "/".
Result<Origin> parse_origin(std::string_view url);

}  // namespace blobpool::http
