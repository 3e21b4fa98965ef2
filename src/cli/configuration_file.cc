#include "cli/configuration_file.h"

#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <set>

#include "base/errors.h"
#include "cli/literal_arguments.h"

namespace blobpool::cli {
namespace {

std::unexpected<Error> make_located_error(const toml::source_region& source,
                                          std::string_view message) {
  return make_error(ErrorCode::invalid_argument, "{}:{}: {}", source.path ? *source.path : "",
                    source.begin.line, message);
}

/// Keys may be spelled with "-" or "_".
std::string normalize_key(const toml::key& key) {
  return absl::StrReplaceAll(key.str(), {{"_", "-"}});
}

/// Returns a scalar, or each element of an array, as it would be typed after a flag.
Result<std::vector<std::string>> get_values(const std::string& key, const toml::node& node) {
  if (const auto text = node.value_exact<std::string>()) return std::vector{*text};
  if (const auto flag = node.value_exact<bool>()) return std::vector{fmt::to_string(*flag)};
  if (const auto number = node.value_exact<std::int64_t>()) {
    return std::vector{fmt::to_string(*number)};
  }
  const toml::array* array = node.as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous<std::string>())) {
    return make_located_error(
        node.source(),
        fmt::format("{} must be a string, an integer, a boolean or an array of strings", key));
  }
  std::vector<std::string> values;
  for (const toml::node& element : *array) values.push_back(element.ref<std::string>());
  return values;
}

Result<std::vector<std::string>> get_tokens(const std::string& key, const toml::node& node) {
  ASSIGN_OR_RETURN(std::vector<std::string> tokens, get_values(key, node));
  if (!(node.is_string() || node.is_array()) || std::ranges::contains(tokens, "")) {
    return make_located_error(node.source(), fmt::format("{} must be a non-empty string", key));
  }
  return tokens;
}

Result<server::GatewayKey> parse_gateway_key(const toml::table& table) {
  server::GatewayKey gateway_key;
  for (const auto& [key, value] : table) {
    const std::string name = normalize_key(key);
    if (name == "access-key" && value.is_string()) {
      gateway_key.access_key = value.ref<std::string>();
    } else if (name == "secret-key" && value.is_string()) {
      gateway_key.secret_key = value.ref<std::string>();
    } else if (name == "read-only" && value.is_boolean()) {
      gateway_key.is_read_only = value.ref<bool>();
    } else {
      return make_located_error(
          key.source(), fmt::format("{:?} is not valid in [[gateway-keys]], which has the strings "
                                    "access-key and secret-key and the boolean read-only; other "
                                    "keys belong above the first [[gateway-keys]]",
                                    key.str()));
    }
  }
  return gateway_key;
}

Result<std::vector<server::GatewayKey>> parse_gateway_keys(const toml::node& node) {
  if (!node.is_array_of_tables()) {
    return make_located_error(node.source(), "each gateway key needs a [[gateway-keys]] table");
  }
  std::vector<server::GatewayKey> keys;
  for (const toml::node& element : *node.as_array()) {
    ASSIGN_OR_RETURN(keys.emplace_back(), parse_gateway_key(*element.as_table()));
  }
  return keys;
}

Status apply_flag(const std::string& key, const toml::node& node, CLI::App& command) {
  CLI::Option* option = command.get_option_no_throw("--" + key);
  if (option == nullptr || key == "config" || key == "help" || key == "check") {
    return make_located_error(
        node.source(),
        fmt::format("unknown key {:?}; the keys are the flags of `blobpool serve --help`", key));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> values, get_values(key, node));
  if (!values.empty() && values.front().starts_with("~/")) {
    return make_located_error(
        node.source(), fmt::format("{}={:?}: only a shell expands \"~\"; write the whole path", key,
                                   values.front()));
  }
  if (option->count() > 0 || values.empty()) return {};
  try {
    for (const std::string& value : values) option->add_result(escape_argument(value));
    option->run_callback();
  } catch (const CLI::ParseError& error) {
    return make_located_error(node.source(), error.what());
  }
  return {};
}

}  // namespace

Result<ConfiguredSecrets> apply_configuration_file(const std::string& path, CLI::App& command) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return make_located_error(
        error.source(),
        fmt::format(R"({}; expected TOML, such as cache-size = "10GiB" or no-gc = true)",
                    error.description()));
  }
  ConfiguredSecrets secrets;
  std::set<std::string> keys;
  for (const auto& [raw_key, value] : table) {
    const std::string key = normalize_key(raw_key);
    if (!keys.insert(key).second) {
      return make_located_error(raw_key.source(), fmt::format("{} is set twice", key));
    }
    if (key == "token") {
      ASSIGN_OR_RETURN(secrets.access_policy.tokens, get_tokens(key, value));
    } else if (key == "read-only-token") {
      ASSIGN_OR_RETURN(secrets.access_policy.read_only_tokens, get_tokens(key, value));
    } else if (key == "clickhouse-user" || key == "clickhouse-password") {
      if (!value.is_string()) return make_located_error(value.source(), key + " must be a string");
      (key == "clickhouse-user" ? secrets.clickhouse_user : secrets.clickhouse_password) =
          value.ref<std::string>();
    } else if (key == "gateway-keys") {
      ASSIGN_OR_RETURN(secrets.gateway_keys, parse_gateway_keys(value));
    } else {
      RETURN_IF_ERROR(apply_flag(key, value, command));
    }
  }
  return secrets;
}

}  // namespace blobpool::cli
