#include "refs/log/ref_changes.h"

namespace blobpool {

void RefChanges::add_transaction(const Transaction& transaction) {
  for (const NamedRef& drop : transaction.drops) {
    if (puts_.find_version(drop)) {
      puts_.drop_ref(drop);
    } else {
      drops_.put_ref(drop);
    }
  }
  for (const NamedRef& put : transaction.puts) puts_.put_ref(put);
  for (const Relocation& relocation : transaction.relocations) {
    if (puts_.find_version(relocation.previous)) {
      puts_.relocate_ref(relocation);
    } else {
      relocated_.drop_ref(relocation.previous);
      relocated_.put_ref(relocation.get_result());
    }
  }
}

std::vector<NamedRef> RefChanges::merge_with_shard(std::vector<NamedRef> shard) {
  if (shard.empty() || !has_changes()) return shard;
  std::vector<NamedRef> merged;
  merged.reserve(shard.size());
  const NamedRef last = shard.back();
  for (NamedRef& named : shard) {
    while (compare_first_put(named) < 0) puts_.take_first_refs(merged);
    if (drops_.find_version(named)) continue;
    if (const auto relocated = relocated_.find_version(named)) named.ref = *relocated;
    merged.push_back(std::move(named));
  }
  if (compare_first_put(last) == 0) puts_.take_first_refs(merged);
  return merged;
}

std::vector<NamedRef> RefChanges::take_puts() {
  constexpr std::size_t kMaxRefCount = 32768;  // Bounds the time between suspensions.
  std::vector<NamedRef> refs;
  while (has_puts() && refs.size() < kMaxRefCount) puts_.take_first_refs(refs);
  return refs;
}

bool RefChanges::has_changes() const {
  return has_puts() || !drops_.get_tables().empty() || !relocated_.get_tables().empty();
}

std::strong_ordering RefChanges::compare_first_put(const NamedRef& named) const {
  if (!has_puts()) return std::strong_ordering::greater;
  const auto& [table_name, table] = *puts_.get_tables().begin();
  using Name = std::pair<std::string_view, std::string_view>;
  return Name(table_name, table.parts.begin()->get_name()) <=> Name(named.table, named.part);
}

}  // namespace blobpool
