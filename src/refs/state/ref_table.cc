#include "refs/state/ref_table.h"

#include <algorithm>

namespace blobpool {

const RefTable::Parts& RefTable::get_parts(std::string_view table) const {
  static const Parts kNoParts;
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? kNoParts : entry->second.parts;
}

RefList RefTable::get_refs(std::string_view table, std::string_view part) const {
  const Parts& parts = get_parts(table);
  const auto entry = parts.find(part);
  return entry == parts.end() ? RefList() : entry->get_refs();
}

std::optional<Ref> RefTable::find_version(const NamedRef& named) const {
  for (Ref& ref : get_refs(named.table, named.part)) {
    if (ref.version == named.ref.version) return std::move(ref);
  }
  return std::nullopt;
}

void RefTable::edit_refs(const std::string& table_name, std::string_view part, const auto& edit) {
  // A load puts refs in order, so it nearly always appends to the last table.
  const auto last_table = tables_.empty() ? tables_.end() : std::prev(tables_.end());
  const auto table_entry = tables_.try_emplace(last_table, table_name);
  auto& [parts, byte_count] = table_entry->second;
  const bool is_last = parts.empty() || parts.rbegin()->get_name() < part;
  auto entry = is_last ? parts.end() : parts.lower_bound(part);

  RefList refs;
  if (entry != parts.end() && entry->get_name() == part) {
    refs = entry->get_refs();
    byte_count -= get_visible_ref(refs).byte_count;
    entry = parts.erase(entry);
  }
  if (is_divergent(refs)) divergent_names_.erase(RefName(table_name, part));
  edit(refs);
  if (is_divergent(refs)) divergent_names_.emplace(table_name, part);
  if (!refs.empty()) {
    byte_count += get_visible_ref(refs).byte_count;
    parts.insert(entry, PartEntry(part, refs));
  }
  if (parts.empty()) tables_.erase(table_entry);
}

void RefTable::put_ref(const NamedRef& named) {
  edit_refs(named.table, named.part, [&](RefList& refs) { refs.push_back(named.ref); });
}

void RefTable::drop_ref(const NamedRef& named) {
  edit_refs(named.table, named.part, [&](RefList& refs) {
    const auto* const ref = std::ranges::find(refs, named.ref.version, &Ref::version);
    if (ref != refs.end()) refs.erase(ref);
  });
}

void RefTable::relocate_ref(const Relocation& relocation) {
  const NamedRef& named = relocation.previous;
  edit_refs(named.table, named.part, [&](RefList& refs) {
    auto* const ref = std::ranges::find(refs, named.ref.version, &Ref::version);
    if (ref != refs.end()) ref->manifest = relocation.manifest;
  });
}

void RefTable::take_first_refs(std::vector<NamedRef>& output) {
  const std::string table = tables_.begin()->first;
  const std::string part(tables_.begin()->second.parts.begin()->get_name());
  edit_refs(table, part, [&](RefList& refs) {
    for (Ref& ref : refs) output.push_back({table, part, std::move(ref)});
    refs.clear();
  });
}

}  // namespace blobpool
