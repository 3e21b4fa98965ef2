#include "server/follow_rules.h"

#include <algorithm>

#include "base/errors.h"

namespace blobpool::server {
namespace {

// Each relinked part is matched against every rule of its source.
constexpr std::size_t kMaxFollowRuleCount = 4096;

}  // namespace

Status check_follow_rule_count(std::size_t rule_count) {
  if (rule_count <= kMaxFollowRuleCount) return {};
  return make_error(ErrorCode::too_large, "rule_count={} exceeds max_follow_rule_count={}",
                    rule_count, kMaxFollowRuleCount);
}

Result<std::vector<FollowRule>> parse_follow_rules(const std::vector<std::string>& texts) {
  RETURN_IF_ERROR(check_follow_rule_count(texts.size()));
  std::vector<FollowRule> rules;
  for (const std::string& text : texts) {
    const std::size_t colon_index = text.find(':');
    FollowRule rule{.member = text.substr(0, colon_index)};
    if (colon_index != std::string::npos) rule.table_pattern = text.substr(colon_index + 1);
    if (rule.member.empty() || rule.table_pattern.empty()) {
      return make_error(ErrorCode::invalid_argument, "follow={:?} is not MEMBER[:TABLE_GLOB]",
                        text);
    }
    if (!std::ranges::contains(rules, rule)) rules.push_back(std::move(rule));
  }
  return rules;
}

std::vector<std::string> format_follow_rules(const std::vector<FollowRule>& rules) {
  std::vector<std::string> texts;
  for (const auto& [member, table_pattern] : rules) {
    texts.push_back(table_pattern == "*" ? member : member + ':' + table_pattern);
  }
  return texts;
}

}  // namespace blobpool::server
