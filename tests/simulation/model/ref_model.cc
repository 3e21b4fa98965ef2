#include "simulation/model/ref_model.h"

#include <algorithm>

#include "base/errors.h"
#include "member/snapshots/snapshot_tables.h"
#include "refs/head/void_snapshot.h"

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

RefSet RefCatalog::select_tables(const std::function<bool(const std::string&)>& is_selected) const {
  RefSet selected;
  for (const auto& [table, refs] : refs_by_table_) {
    if (is_selected(table)) selected |= refs;
  }
  return selected;
}

RefSet RefCatalog::select_versions(const std::string& table, const Version& last) const {
  RefSet selected;
  for (const RefId id : list_ids(get_table_refs(table))) {
    const Version& version = get_ref(id).ref.version;
    selected[id] = version.origin == last.origin && version <= last;
  }
  return selected;
}

RefSet RefCatalog::select_void_originals(const NamedRef& copy) const {
  RefSet selected;
  if (!find_void_snapshot(copy.table)) return selected;
  for (const RefId id : list_ids(get_table_refs(get_source_table(copy.table)))) {
    selected[id] =
        get_ref(id).part == copy.part && get_ref(id).ref.content_hash == copy.ref.content_hash;
  }
  return selected;
}

void RefCatalog::sort_by_age(std::vector<RefId>& ids) const {
  std::ranges::sort(ids, {}, [this](RefId id) {
    return std::tuple(get_ref(id).ref.modified_at, get_ref(id).ref.version, id);
  });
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
    parts[ref.get_name()].emplace_back(get_value(id), ref.ref.version.origin == owner,
                                       ref.ref.version.origin);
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

bool has_several_contents(const PartRefs& refs) {
  return std::ranges::any_of(refs, [&](const PartRef& ref) {
    return ref.value.content_hash != refs.front().value.content_hash;
  });
}

}  // namespace blobpool::simulation
