#pragma once

#include <set>

#include "clickhouse/disk/file_system_types.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// A RENAME or EXCHANGE of several pairs is one call per pair, and ClickHouse reverts none after an
/// error. So an outage can refuse only its first call, before that has an effect. The others wait.
class CompoundRenames {
 public:
  CompoundRenames(Journal& journal, QueryRunner run_query)
      : run_query_(std::move(run_query)), statements_(journal, "compound_renames") {}

  /// Call it before `thread` renames `file`. `is_name_change` means that a table gets another name.
  Task<> prepare_rename(Inode file, bool is_name_change, ThreadId thread);
  /// Call it when that rename has taken effect.
  void observe_rename(ThreadId thread);

  /// Whether the statement of `thread` has already renamed a pair.
  [[nodiscard]] bool is_continued(ThreadId thread) const {
    return statements_.contains(thread) && statements_.at(thread).has_effect;
  }
  /// Whether the last rename of `definition` was a call of such a statement.
  [[nodiscard]] bool has_definition(const Node& definition) const;

 private:
  struct Statement {
    std::string query_id;
    std::set<Inode> definitions;
    bool has_effect = false;
  };

  QueryRunner run_query_;
  JournaledMap<ThreadId, Statement> statements_;
};

}  // namespace blobpool::clickhouse
