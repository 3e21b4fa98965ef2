#include "refs/state/layered_refs.h"

#include <ranges>

#include "refs/state/name_changes.h"

namespace blobpool {
namespace {

void update_counts(StoredTable& table, std::string_view part, const NameChange& change) {
  if (!change.previous_refs.empty()) {
    --table.part_count;
    table.byte_count -= get_visible_ref(change.previous_refs).byte_count;
    if (is_divergent(change.previous_refs)) table.divergent_parts.erase(std::string(part));
  }
  if (!change.refs.empty()) {
    ++table.part_count;
    table.byte_count += get_visible_ref(change.refs).byte_count;
  }
  if (is_divergent(change.refs)) {
    auto& contents = table.divergent_parts[std::string(part)];
    for (const Ref& ref : change.refs) contents.emplace_back(ref.version.origin, ref.content_hash);
  }
  table.ref_count += change.refs.size() - change.previous_refs.size();
}

}  // namespace

const LayeredTable& LayeredRefs::get_table(std::string_view name) const {
  static const LayeredTable kEmptyTable;
  const auto entry = tables_.find(name);
  return entry == tables_.end() ? kEmptyTable : entry->second;
}

std::uint64_t LayeredRefs::count_refs() const {
  std::uint64_t count = 0;
  for (const LayeredTable& table : tables_ | std::views::values) count += table.ref_count;
  return count;
}

void LayeredRefs::add_tables(const TableDirectory& directory) {
  for (const auto& [name, table] : directory.tables) add_table(name, {table});
}

void LayeredRefs::apply_transaction(const Transaction& transaction) {
  if (transaction.attached_tables) add_tables(*transaction.attached_tables->directory);
  if (transaction.detached_tables) {
    for (const auto& [name, table] : transaction.detached_tables->directory->tables) {
      tables_.erase(name);
    }
  }
  for (const NamedRef& drop : transaction.drops) add_record(drop, -1);
  for (const NamedRef& put : transaction.puts) add_record(put, 1);
  for (const Relocation& relocation : transaction.relocations) {
    add_record(relocation.previous, -1);
    add_record(relocation.get_result(), 1);
  }
  const auto has_runs = [&](const NamedRef& named) { return !get_table(named.table).runs.empty(); };
  if (std::ranges::any_of(transaction.drops, has_runs) ||
      std::ranges::any_of(transaction.puts, has_runs)) {
    for (const auto& [name, change] : list_name_changes(transaction)) {
      LayeredTable& table = tables_.find(name.first)->second;
      if (!table.runs.empty()) update_counts(table, name.second, change);
    }
  }
  for (const NamedRef& drop : transaction.drops) {
    if (get_table(drop.table).ref_count == 0) tables_.erase(drop.table);
  }
}

// A table without runs is counted from its refs, because a log of format version 1 does not list
// the retained refs of a name.
void LayeredRefs::add_record(const NamedRef& named, int weight) {
  LayeredTable& table = tables_[named.table];
  if (table.changes.use_count() != 1) {
    table.changes = std::make_shared<TableChanges>(table.changes ? *table.changes : TableChanges());
  }
  auto& [puts, drops, record_count] = *table.changes;
  RefList previous_refs = table.runs.empty() ? get_part_refs(puts, named.part) : RefList();
  if (remove_part_ref(weight > 0 ? drops : puts, named.part, named.ref)) {
    --record_count;
  } else {
    add_part_ref(weight > 0 ? puts : drops, named.part, named.ref);
    ++record_count;
  }
  if (table.runs.empty()) {
    update_counts(table, named.part, {std::move(previous_refs), get_part_refs(puts, named.part)});
  }
}

}  // namespace blobpool
