#pragma once

#include <string>
#include <vector>

#include "blobpool/options.h"

namespace blobpool::server {

/// Fails with `too_large` above the limit of a member's follow rules.
Status check_follow_rule_count(std::size_t rule_count);

/// Each text is MEMBER[:TABLE_GLOB]. Repeated rules are merged.
Result<std::vector<FollowRule>> parse_follow_rules(const std::vector<std::string>& texts);
std::vector<std::string> format_follow_rules(const std::vector<FollowRule>& rules);

}  // namespace blobpool::server
