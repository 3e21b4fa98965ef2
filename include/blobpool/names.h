#pragma once

#include <string_view>
#include <vector>

#include "blobpool/options.h"
#include "blobpool/result.h"

// The rules of blobpool/part.h. Each function fails with `invalid_argument`, naming the cause.

namespace blobpool {

/// `kind` is the word for the name in the error message, such as "table".
Status check_name(std::string_view kind, std::string_view name);
Status check_part_name(std::string_view table, std::string_view part);
Status check_file_path(std::string_view path);
Status check_member_name(std::string_view name);
Status check_follow_rules(const std::vector<FollowRule>& rules, std::string_view own_name);
Status check_member_options(const MemberOptions& options);

}  // namespace blobpool
