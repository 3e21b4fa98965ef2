#include "emulator/server/fault_rule_parser.h"

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <stdexcept>

#include "base/errors.h"

namespace blobpool::emulator {
namespace {

namespace json = boost::json;

// Both are in the order of their enumerators.
constexpr auto kKindNames = std::to_array<std::string_view>(
    {"throttle", "stall", "stall_reply", "lost_reply", "bandwidth", "error", "truncate_body",
     "corrupt_body", "short_list", "omit_list_keys", "partial_delete"});
constexpr auto kOperationNames =
    std::to_array<std::string_view>({"put", "get", "head", "list", "delete", "conditional_put"});

// Far above any useful value, and low enough for a time in nanoseconds not to overflow.
constexpr double kMaxSeconds = 1e9;
constexpr double kMaxRate = 1e15;

// The parsers of values throw, as the accessors of boost::json do.
template <typename Enumeration>
Enumeration parse_name(const json::value& value, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, std::string_view(value.as_string()));
  if (name == names.end()) throw std::invalid_argument(fmt::format("expected one of {}", names));
  return static_cast<Enumeration>(name - names.begin());
}

double parse_number(const json::value& value, double minimum, double maximum) {
  if (!value.is_number() || value.to_number<double>() < minimum ||
      value.to_number<double>() > maximum) {
    throw std::invalid_argument(fmt::format("expected a number from {} to {}", minimum, maximum));
  }
  return value.to_number<double>();
}

void parse_field(std::string_view name, const json::value& value, FaultRule& rule) {
  if (name == "kind") {
    rule.kind = parse_name<FaultKind>(value, kKindNames);
  } else if (name == "duration_seconds") {
    rule.duration = from_seconds(parse_number(value, 0, kMaxSeconds));
  } else if (name == "probability") {
    rule.probability = parse_number(value, 0, 1);
  } else if (name == "skip_count") {
    rule.skip_count = value.to_number<std::uint64_t>();
  } else if (name == "max_count") {
    rule.max_count = value.to_number<std::uint64_t>();
  } else if (name == "access_key") {
    rule.access_key = value.as_string();
  } else if (name == "key_prefix") {
    rule.key_prefix = value.as_string();
  } else if (name == "operations") {
    for (const json::value& operation : value.as_array()) {
      rule.operations.push_back(parse_name<FaultOperation>(operation, kOperationNames));
    }
  } else if (name == "max_requests_per_second") {
    rule.max_requests_per_second = parse_number(value, 0, kMaxRate);
  } else if (name == "delay_seconds") {
    rule.delay = from_seconds(parse_number(value, 0, kMaxSeconds));
  } else if (name == "applied_probability") {
    rule.applied_probability = parse_number(value, 0, 1);
  } else if (name == "bytes_per_second") {
    rule.bytes_per_second = parse_number(value, 1, kMaxRate);
  } else if (name == "status") {
    rule.status = static_cast<int>(parse_number(value, 200, 599));
  } else {
    throw std::invalid_argument("unknown field");
  }
}

std::string_view get_required_field(FaultKind kind) {
  if (kind == FaultKind::stall || kind == FaultKind::stall_reply) return "delay_seconds";
  return kind == FaultKind::bandwidth ? "bytes_per_second" : "kind";
}

}  // namespace

Result<FaultRule> parse_fault_rule(const json::object& document) {
  FaultRule rule;
  for (const auto& [name, value] : document) {
    try {
      if (!value.is_null()) parse_field(name, value, rule);
    } catch (const std::exception& exception) {
      return make_error(ErrorCode::invalid_argument, "{}={}: {}", std::string_view(name),
                        json::serialize(value), exception.what());
    }
  }
  const std::string_view required = get_required_field(rule.kind);
  if (!document.contains(required) || document.at(required).is_null()) {
    return make_error(ErrorCode::invalid_argument, "the rule lacks the field {}", required);
  }
  return rule;
}

}  // namespace blobpool::emulator
