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

// A table without runs is counted from its refs, so it needs no Transaction::retained_refs.
void add_record(LayeredTable& table, const NamedRef& named, int weight) {
  if (table.changes.use_count() != 1) {
    table.changes = std::make_shared<TableChanges>(table.changes ? *table.changes : TableChanges());
  }
  auto& [puts, drops, record_count] = *table.changes;
  std::optional<NameChange> change =
      remove_part_ref(weight > 0 ? drops : puts, named.part, named.ref);
  const bool changes_puts = change.has_value() == (weight < 0);
  if (change) {
    --record_count;
  } else {
    change = add_part_ref(weight > 0 ? puts : drops, named.part, named.ref);
    ++record_count;
  }
  if (table.runs.empty() && changes_puts) update_counts(table, named.part, *change);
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
  bool has_runs = false;
  const auto access_table = [&](std::string_view name) -> LayeredTable& {
    LayeredTable& table = tables_[name];
    has_runs = has_runs || !table.runs.empty();
    return table;
  };
  for (const NamedRef& drop : transaction.drops) add_record(access_table(drop.table), drop, -1);
  for (const NamedRef& put : transaction.puts) add_record(access_table(put.table), put, 1);
  for (const Relocation& relocation : transaction.relocations) {
    LayeredTable& table = access_table(relocation.previous.table);
    add_record(table, relocation.previous, -1);
    add_record(table, relocation.get_result(), 1);
  }
  for (const auto& [name, change] : has_runs ? list_name_changes(transaction) : NameChanges()) {
    LayeredTable& table = access_table(name.first);
    if (!table.runs.empty()) update_counts(table, name.second, change);
  }
  for (const NamedRef& drop : transaction.drops) {
    if (!transaction.puts.empty() && transaction.puts.back().table == drop.table) continue;
    if (get_table(drop.table).ref_count == 0) tables_.erase(drop.table);
  }
}

}  // namespace blobpool
