#include "clickhouse/disk/statements/compound_renames.h"

namespace blobpool::clickhouse {

Task<> CompoundRenames::prepare_rename(Inode file, bool is_name_change, ThreadId thread) {
  std::string query_id;
  if (is_name_change) query_id = co_await fetch_compound_rename_id(run_query_, thread);
  for (const auto& [other_thread, statement] : statements_) {
    if (statement.definitions.contains(file)) statements_.at(other_thread).definitions.erase(file);
  }
  if (statements_.contains(thread) && statements_.at(thread).query_id != query_id)
    statements_.erase(thread);
  if (query_id.empty()) co_return;
  Statement& statement = statements_[thread];
  statement.query_id = std::move(query_id);
  statement.definitions.insert(file);
}

void CompoundRenames::observe_rename(ThreadId thread) {
  if (statements_.contains(thread)) statements_.at(thread).has_effect = true;
}

bool CompoundRenames::has_definition(const Node& definition) const {
  return std::ranges::any_of(statements_, [&](const auto& entry) {
    return entry.second.definitions.contains(definition.inode);
  });
}

}  // namespace blobpool::clickhouse
