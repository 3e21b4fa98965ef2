#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <string>

#include "format/log.h"

namespace blobpool {

/// The refs of one name, in the order of their puts. The first is the visible one. There are
/// several only if different origins have used the name.
using RefList = absl::InlinedVector<Ref, 1>;

/// The refs of a namespace in memory. No table and no RefList is empty.
class RefTable {
 public:
  /// 240 bytes per ref. A B-tree has only three such entries in a node, and takes a third more.
  using Parts = std::map<std::string, RefList, std::less<>>;
  struct Table {
    Parts parts;
    std::uint64_t byte_count = 0;  ///< Of the visible refs.
  };
  using Tables = absl::btree_map<std::string, Table>;

  [[nodiscard]] const Tables& get_tables() const { return tables_; }
  /// Empty if the table is absent.
  [[nodiscard]] const Parts& get_parts(std::string_view table) const;
  /// Empty if the name is absent.
  [[nodiscard]] const RefList& get_refs(std::string_view table, std::string_view part) const;
  /// True if there is a ref with the name and version of `named`.
  [[nodiscard]] bool contains_ref(const NamedRef& named) const;

  /// Copies the strings of `named`, which would otherwise pin the pages of a decoding thread's
  /// heap.
  void put_ref(const NamedRef& named);
  void drop_ref(const NamedRef& named);

 private:
  Tables tables_;
};

}  // namespace blobpool
