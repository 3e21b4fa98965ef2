#pragma once

#include <map>
#include <string>

#include "base/safety_rule.h"

namespace blobpool::simulation {

/// Every SafetyRule but `none`, by name.
std::map<std::string, SafetyRule> get_safety_rules();

/// Applies to every member in this operating-system process.
void set_disabled_rule(SafetyRule rule);

}  // namespace blobpool::simulation
