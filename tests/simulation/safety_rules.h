#pragma once

#include <map>
#include <string>

#include "base/safety_rule.h"

namespace blobpool::simulation {

/// Every SafetyRule but `none`, by name.
std::map<std::string, SafetyRule> get_safety_rules();

}  // namespace blobpool::simulation
