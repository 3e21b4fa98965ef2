#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <string>
#include <vector>

#include "refs/state/part_entry.h"

namespace blobpool {

/// The refs of a namespace in memory. No table and no entry is empty.
class RefTable {
 public:
  using Parts = absl::btree_set<PartEntry, PartEntry::NameOrder>;
  struct Table {
    Parts parts;
    std::uint64_t byte_count = 0;  ///< Of the visible refs.
  };
  using Tables = absl::btree_map<std::string, Table>;

  [[nodiscard]] const Tables& get_tables() const { return tables_; }
  /// Empty if the table is absent.
  [[nodiscard]] const Parts& get_parts(std::string_view table) const;
  /// Empty if the name is absent.
  [[nodiscard]] RefList get_refs(std::string_view table, std::string_view part) const;
  /// Returns the ref with the name and version of `named`.
  [[nodiscard]] std::optional<Ref> find_version(const NamedRef& named) const;
  /// The names whose refs differ in content.
  [[nodiscard]] const absl::btree_set<RefName>& get_divergent_names() const {
    return divergent_names_;
  }

  void put_ref(const NamedRef& named);
  void drop_ref(const NamedRef& named);
  void relocate_ref(const Relocation& relocation);
  /// Moves the refs of the first name to the end of `output`. Requires a ref.
  void take_first_refs(std::vector<NamedRef>& output);

 private:
  /// Calls `edit` with the refs of a name, and stores the result.
  void edit_refs(const std::string& table_name, std::string_view part, const auto& edit);

  Tables tables_;
  absl::btree_set<RefName> divergent_names_;
};

}  // namespace blobpool
