#include "simulation/model/ref_model.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/errors.h"

namespace blobpool::simulation {

RefId RefCatalog::intern_ref(const NamedRef& ref) {
  const auto [entry, is_new] = ids_.try_emplace({ref.get_name(), ref.ref.version}, refs_.size());
  if (is_new) {
    BLOBPOOL_ASSERT(refs_.size() < kMaxRefCount);
    refs_.push_back(ref);
    refs_by_table_[ref.table].set(entry->second);
  }
  return entry->second;
}

RefSet RefCatalog::get_table_refs(const std::string& table) const {
  const auto entry = refs_by_table_.find(table);
  return entry == refs_by_table_.end() ? RefSet() : entry->second;
}

RefSet RefCatalog::get_followed_refs(const std::vector<FollowRule>& rules,
                                     std::string_view source) const {
  RefSet followed;
  for (const auto& [table, refs] : refs_by_table_) {
    if (is_followed(rules, source, table)) followed |= refs;
  }
  return followed;
}

std::vector<RefId> RefCatalog::list_ids(const RefSet& refs) const {
  std::vector<RefId> ids;
  for (RefId id = 0; id < refs_.size(); ++id) {
    if (refs[id]) ids.push_back(id);
  }
  return ids;
}

Parts RefCatalog::make_parts(const CommittedState& state, NamespaceId owner) const {
  Parts parts;
  for (const RefId id : state.order) {
    const NamedRef& ref = get_ref(id);
    parts[ref.get_name()].emplace_back(get_value(id), ref.ref.version.origin == owner);
  }
  return parts;
}

std::string RefCatalog::describe_refs(const RefSet& refs) const {
  std::string text;
  for (const RefId id : list_ids(refs)) {
    const NamedRef& ref = get_ref(id);
    text += fmt::format("{}{}/{}({})#{}", text.empty() ? "" : " ", ref.table, ref.part,
                        ref.ref.attributes, id);
  }
  std::ranges::replace(text, kHiddenTablePrefix, '@');
  return "[" + text + "]";
}

bool is_followed(const std::vector<FollowRule>& rules, std::string_view source,
                 const std::string& table) {
  return !is_hidden_table(table) && std::ranges::any_of(rules, [&](const FollowRule& rule) {
    return rule.member == source && fnmatch(rule.table_pattern.c_str(), table.c_str(), 0) == 0;
  });
}

}  // namespace blobpool::simulation
