#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "filesystem/tree/node.h"

namespace blobpool::filesystem {

/// Finds the tables of one transaction whose updates may be committed without the others.
///
/// Those are an engine's tables that no rename or commit group links to another. An engine waits
/// for each change on which a later one of another table depends. Any other program may rely on the
/// order of all its calls.
class TableDependencies {
 public:
  struct UpdatedRef {
    std::string table;
    /// The engine's policy has tagged the ref, and no statement of several tables owns it.
    bool is_table_scoped = false;
  };

  /// Call it with the old and the new ref of each changed node.
  void add_node(const std::optional<UpdatedRef>& old_ref, const std::optional<UpdatedRef>& new_ref,
                CommitGroupId group) {
    for (const std::optional<UpdatedRef>& ref : {old_ref, new_ref}) {
      if (!ref) continue;
      (ref->is_table_scoped ? scoped_tables_ : dependent_tables_).insert(ref->table);
      if (group != kNoCommitGroup)
        link_tables(tables_by_group_.try_emplace(group, ref->table).first->second, ref->table);
    }
    if (old_ref && new_ref) link_tables(old_ref->table, new_ref->table);
  }

  [[nodiscard]] std::set<std::string> list_independent_tables() const {
    std::set<std::string> tables = scoped_tables_;
    for (const std::string& table : dependent_tables_) tables.erase(table);
    return tables;
  }

 private:
  void link_tables(const std::string& first, const std::string& second) {
    if (first != second) dependent_tables_.insert({first, second});
  }

  std::set<std::string> scoped_tables_;
  std::set<std::string> dependent_tables_;
  /// The first table of each group.
  std::map<CommitGroupId, std::string> tables_by_group_;
};

}  // namespace blobpool::filesystem
