#include "maintenance/repair/ref_table.h"

namespace blobpool::gc {

const PartSet& RefTable::get_parts(std::string_view table) const {
  static const PartSet kNoParts;
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? kNoParts : entry->second;
}

std::vector<NamedRef> RefTable::list_refs(const std::string& table) const {
  std::vector<NamedRef> refs;
  for (const PartEntry& entry : get_parts(table)) {
    for (const Ref& ref : entry.get_refs())
      refs.push_back({table, std::string(entry.get_name()), ref});
  }
  return refs;
}

std::optional<Ref> RefTable::find_version(const NamedRef& named) const {
  for (Ref& ref : get_part_refs(get_parts(named.table), named.part)) {
    if (ref.version == named.ref.version) return std::move(ref);
  }
  return std::nullopt;
}

void RefTable::put_ref(const NamedRef& named) {
  drop_ref(named);
  add_part_ref(tables_[named.table], named.part, named.ref);
}

void RefTable::drop_ref(const NamedRef& named) {
  if (const auto ref = find_version(named)) remove_part_ref(tables_[named.table], named.part, *ref);
}

void RefTable::move_to(LayeredRefs& refs) {
  for (auto& [table, parts] : tables_) {
    for (const PartEntry& entry : std::exchange(parts, {})) {
      for (const Ref& ref : entry.get_refs()) {
        refs.apply_transaction({.puts = {{table, std::string(entry.get_name()), ref}}});
      }
    }
  }
}

}  // namespace blobpool::gc
