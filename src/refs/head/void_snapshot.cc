#include "refs/head/void_snapshot.h"

#include <map>

#include "base/errors.h"
#include "refs/commit/transaction_builder.h"

// Within the snapshot, the refs that the batch drops from a table are in the hidden table of the
// same name.

namespace blobpool {

Transaction make_void_snapshot(const Batch& batch, Version version) {
  std::map<RefName, Ref> refs;
  for (const Transaction& transaction : batch.transactions) {
    if (transaction.cursor) continue;
    for (const NamedRef& drop : transaction.drops) {
      if (is_hidden_table(drop.table) || refs.erase(drop.get_name()) > 0) continue;
      refs.try_emplace({kHiddenTablePrefix + drop.table, drop.part}, drop.ref);
    }
    for (const NamedRef& put : transaction.puts) {
      if (!is_hidden_table(put.table)) refs[put.get_name()] = put.ref;
    }
  }
  const std::string prefix = fmt::format("{0}{1}{2}{0}", kHiddenTablePrefix, kVoidSnapshotPrefix,
                                         batch.get_first_sequence());
  Transaction snapshot;
  for (auto& [name, ref] : refs) {
    ref.is_borrowed = ref.is_borrowed || ref.version.origin != version.origin;
    ref.version = version;
    snapshot.puts.push_back({prefix + name.first, name.second, std::move(ref)});
  }
  return snapshot;
}

Status restore_void_changes(TransactionBuilder& builder, const std::string& snapshot_table,
                            const std::string& table) {
  for (const RefName& stored_name : builder.list_parts(snapshot_table)) {
    Ref ref = *builder.find_ref(stored_name);
    if (is_hidden_table(table)) {
      const RefName name(table.substr(1), stored_name.second);
      const Ref* current = builder.find_ref(name);
      if (current != nullptr && current->content_hash == ref.content_hash) builder.drop_part(name);
    } else {
      RETURN_IF_ERROR(builder.insert_ref({table, stored_name.second}, std::move(ref)));
    }
  }
  return {};
}

std::optional<std::string> find_void_snapshot(std::string_view stored_table) {
  if (!is_hidden_table(stored_table)) return std::nullopt;
  stored_table.remove_prefix(1);
  if (!stored_table.starts_with(kVoidSnapshotPrefix)) return std::nullopt;
  return std::string(stored_table.substr(0, stored_table.find(kHiddenTablePrefix)));
}

}  // namespace blobpool
