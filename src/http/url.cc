#include "http/url.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <boost/asio/ip/address.hpp>
#include <boost/url/authority_view.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/errors.h"

namespace blobpool::http {
namespace {

namespace urls = boost::urls;

std::uint16_t get_default_port(bool is_tls) { return is_tls ? 443 : 80; }

std::string format_host(const std::string& host) {
  return host.contains(':') ? fmt::format("[{}]", host) : host;
}

Result<QueryParameters> parse_query(std::string_view query) {
  QueryParameters parameters;
  for (const std::string_view parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string_view, std::string_view> encoded =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    ASSIGN_OR_RETURN(std::string name, decode_component(encoded.first, true));
    ASSIGN_OR_RETURN(std::string value, decode_component(encoded.second, true));
    parameters.emplace_back(std::move(name), std::move(value));
  }
  return parameters;
}

}  // namespace

std::optional<std::string_view> Target::find_parameter(std::string_view name) const {
  const auto found = std::ranges::find(parameters, name, &QueryParameters::value_type::first);
  if (found == parameters.end()) return std::nullopt;
  return found->second;
}

std::vector<std::string> Target::find_parameters(std::string_view name) const {
  std::vector<std::string> values;
  for (const auto& [parameter_name, value] : parameters) {
    if (parameter_name == name) values.push_back(value);
  }
  return values;
}

// Boost.URL's origin-form rule is not used: it refuses characters that real clients leave
// unencoded, such as "|" and UTF-8.
Result<Target> parse_target(std::string_view target) {
  if (!target.starts_with('/')) {
    return make_error(ErrorCode::invalid_argument, "target={:?} does not start with /", target);
  }
  const std::pair<std::string_view, std::string_view> components =
      absl::StrSplit(target.substr(1), absl::MaxSplits('?', 1));
  Target parsed;
  for (const std::string_view encoded : absl::StrSplit(components.first, '/')) {
    ASSIGN_OR_RETURN(std::string segment, decode_component(encoded));
    parsed.path.append("/").append(segment);
    parsed.segments.push_back(std::move(segment));
  }
  ASSIGN_OR_RETURN(parsed.parameters, parse_query(components.second));
  return parsed;
}

std::string encode_component(std::string_view text) {
  return urls::encode(text, urls::unreserved_chars);
}

std::string encode_path(std::string_view path) {
  static constexpr auto kLiteralCharacters = urls::unreserved_chars + '/';
  return urls::encode(path, kLiteralCharacters);
}

Result<std::string> decode_component(std::string_view text, bool is_plus_space) {
  const auto encoded = urls::make_pct_string_view(text);
  if (!encoded) {
    return make_error(ErrorCode::invalid_argument, "invalid percent-encoding in {:?}", text);
  }
  urls::encoding_opts options;
  options.space_as_plus = is_plus_space;
  return encoded->decode(options);
}

std::string format_query(const QueryParameters& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', encode_component(name),
                         encode_component(value));
  }
  return query;
}

std::string HostPort::to_string() const { return fmt::format("{}:{}", format_host(host), port); }

bool HostPort::is_loopback() const {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? absl::EqualsIgnoreCase(host, "localhost") : address.is_loopback();
}

Result<HostPort> parse_host_port(std::string_view text, std::optional<std::uint16_t> default_port) {
  const auto authority = urls::parse_authority(text);
  if (authority && !authority->has_userinfo() && !authority->host_address().empty()) {
    if (!authority->has_port() && default_port) {
      return HostPort{authority->host_address(), *default_port};
    }
    // port_number() is also 0 for a port that is absent or out of range.
    if (authority->port_number() != 0 || authority->port() == "0") {
      return HostPort{authority->host_address(), authority->port_number()};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "address={:?} is not HOST:PORT with a port of at most 65535", text);
}

std::string Origin::get_authority() const {
  return address.port == get_default_port(is_tls) ? format_host(address.host) : address.to_string();
}

std::string Origin::to_string() const {
  return fmt::format("{}://{}", is_tls ? "https" : "http", get_authority());
}

Result<Origin> parse_origin(std::string_view url) {
  const auto parsed = urls::parse_absolute_uri(url);
  if (parsed && parsed->has_userinfo()) {
    return make_error(ErrorCode::invalid_argument, "a URL must not contain a user or a password");
  }
  const bool is_tls = parsed && parsed->scheme_id() == urls::scheme::https;
  if (!parsed || (!is_tls && parsed->scheme_id() != urls::scheme::http) || parsed->has_query() ||
      !parsed->segments().empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "url={:?} is not http://HOST[:PORT] or https://HOST[:PORT]", url);
  }
  ASSIGN_OR_RETURN(HostPort address,
                   parse_host_port(parsed->encoded_host_and_port(), get_default_port(is_tls)));
  return Origin{is_tls, std::move(address)};
}

}  // namespace blobpool::http
