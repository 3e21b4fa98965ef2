#include "simulation/safety_rules.h"

#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>

namespace blobpool::simulation {
namespace {

SafetyRule& get_disabled_rule_storage() {
  static SafetyRule rule = SafetyRule::none;
  return rule;
}

}  // namespace

SafetyRule get_disabled_rule() { return get_disabled_rule_storage(); }

void set_disabled_rule(SafetyRule rule) { get_disabled_rule_storage() = rule; }

std::map<std::string, SafetyRule> get_safety_rules() {
  std::map<std::string, SafetyRule> rules;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<SafetyRule>>([&](auto rule) {
    if (rule.value != SafetyRule::none) rules.emplace(rule.name, rule.value);
  });
  return rules;
}

}  // namespace blobpool::simulation
