#include "refs/ref_table.h"

#include <algorithm>

namespace blobpool {

const RefTable::Parts& RefTable::get_parts(std::string_view table) const {
  static const Parts kNoParts;
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? kNoParts : entry->second.parts;
}

const RefList& RefTable::get_refs(std::string_view table, std::string_view part) const {
  static const RefList kNoRefs;
  const Parts& parts = get_parts(table);
  const auto entry = parts.find(part);
  return entry == parts.end() ? kNoRefs : entry->second;
}

bool RefTable::contains_ref(const NamedRef& named) const {
  return std::ranges::contains(get_refs(named.table, named.part), named.ref.version, &Ref::version);
}

void RefTable::put_ref(const NamedRef& named) {
  // A load puts refs in order, so both hints are right for nearly every ref.
  const auto last_table = tables_.empty() ? tables_.end() : std::prev(tables_.end());
  Table& table = tables_.try_emplace(last_table, named.table)->second;
  RefList& refs = table.parts.try_emplace(table.parts.end(), named.part)->second;
  if (refs.empty()) table.byte_count += named.ref.byte_count;
  refs.push_back(named.ref);
}

void RefTable::drop_ref(const NamedRef& named) {
  const auto table_entry = tables_.find(named.table);
  if (table_entry == tables_.end()) return;
  Table& table = table_entry->second;
  const auto part_entry = table.parts.find(named.part);
  if (part_entry == table.parts.end()) return;
  RefList& refs = part_entry->second;
  const auto* const ref = std::ranges::find(refs, named.ref.version, &Ref::version);
  if (ref == refs.end()) return;

  table.byte_count -= refs.front().byte_count;
  refs.erase(ref);
  if (refs.empty()) {
    table.parts.erase(part_entry);
  } else {
    table.byte_count += refs.front().byte_count;
  }
  if (table.parts.empty()) tables_.erase(table_entry);
}

}  // namespace blobpool
