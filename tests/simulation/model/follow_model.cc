#include "simulation/model/follow_model.h"

#include <fnmatch.h>

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {

bool matches_pattern(const std::string& pattern, const std::string& table) {
  return !is_hidden_table(table) && fnmatch(pattern.c_str(), table.c_str(), 0) == 0;
}

bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table) {
  return std::ranges::any_of(rules, [&](const FollowRule& rule) {
    return rule.member == source && matches_pattern(rule.table_pattern, table);
  });
}

bool may_write_table(const Catalog& catalog, const std::string& table, const std::string& member) {
  const TableEntry* entry = catalog.find_entry(table);
  return catalog.find_successor(table, member) == nullptr &&
         (entry == nullptr || entry->kind != TableKind::exclusive ||
          entry->writers.contains(member));
}

std::set<std::string> list_permitted_sources(const std::vector<FollowRule>& rules,
                                             const std::vector<Catalog>& catalogs,
                                             const std::string& follower,
                                             const std::string& table) {
  std::set<std::string> sources;
  for (const FollowRule& rule : rules) {
    if (matches_pattern(rule.table_pattern, table)) sources.insert(rule.member);
  }
  for (const Catalog& catalog : catalogs) {
    const TableEntry* entry = catalog.find_entry(table);
    if (entry == nullptr) continue;
    for (const auto& [followed, source] : entry->links) {
      if (followed == follower || is_followed(rules, followed, table)) sources.insert(source);
    }
    for (const auto& [new_writer, move] : entry->moves) {
      if (new_writer == follower || move.old_writers.contains(follower))
        sources.insert_range(move.old_writers);
    }
  }
  sources.erase(follower);
  return sources;
}

std::vector<FollowRule> apply_configured_rules(const StoredFollowRules& stored,
                                               const std::vector<FollowRule>& configured) {
  std::vector<FollowRule> rules = stored.current;
  rules.append_range(configured);
  std::erase_if(rules, [&](const FollowRule& rule) {
    return std::ranges::contains(stored.configured, rule) &&
           !(std::ranges::contains(configured, rule) &&
             std::ranges::contains(stored.current, rule));
  });
  return rules;
}

void remove_other_rules(std::vector<FollowRule>& rules, const std::vector<FollowRule>& kept) {
  std::erase_if(rules, [&](const FollowRule& rule) { return !std::ranges::contains(kept, rule); });
}

bool are_equivalent(const std::vector<FollowRule>& left, const std::vector<FollowRule>& right) {
  const auto is_shared = [&](const FollowRule& rule) {
    return std::ranges::contains(left, rule) && std::ranges::contains(right, rule);
  };
  return std::ranges::all_of(left, is_shared) && std::ranges::all_of(right, is_shared);
}

}  // namespace blobpool::simulation
