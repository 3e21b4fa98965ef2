#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "refs/state/layered_refs.h"

namespace blobpool::gc {

/// Refs that are wholly in memory, identified by name and version.
class RefTable {
 public:
  /// Empty if the table is absent.
  [[nodiscard]] const PartSet& get_parts(std::string_view table) const;
  [[nodiscard]] std::vector<NamedRef> list_refs(const std::string& table) const;
  /// Returns the ref with the name and version of `named`.
  [[nodiscard]] std::optional<Ref> find_version(const NamedRef& named) const;

  /// Replaces the ref with the same name and version, if there is one.
  void put_ref(const NamedRef& named);
  void drop_ref(const NamedRef& named);
  /// Leaves this empty.
  void move_to(LayeredRefs& refs);

 private:
  absl::btree_map<std::string, PartSet> tables_;
};

}  // namespace blobpool::gc
