#pragma once

#include <map>
#include <set>

#include "member/feed/tracked_part.h"

namespace blobpool {

/// A follower keeps the table of a dropped member, so a pool table can have the refs of several of
/// an engine's tables. This records the one whose definition is current.
class CurrentDefinitions {
 public:
  explicit CurrentDefinitions(TableIdParser parse_table_id) : parse_table_id_(parse_table_id) {}

  /// Call it for each new part.
  void observe_part(const TrackedPart& part);
  /// True if a definition has had this part name.
  [[nodiscard]] bool is_definition_name(const std::string& name) const {
    return definition_names_.contains(name);
  }

  /// `definitions` are all refs of `table` with such a name. Returns true if
  /// is_superseded() may have changed for its parts.
  bool update_table(const TableWriters& writers, const std::string& table,
                    std::vector<std::shared_ptr<TrackedPart>> definitions);
  /// True if another origin has written `part` for another table than the current one.
  [[nodiscard]] bool is_superseded(const TrackedPart& part) const;
  /// True if `part` has data of an engine's table, and `refs`, which have its name, are from
  /// several live writers. Those are different tables, even if this part's content is equal.
  [[nodiscard]] bool has_several_writers(const TableWriters& writers, const TrackedPart& part,
                                         const RefList& refs) const;

 private:
  struct Definition {
    NamespaceId origin{};
    std::string table_id;
    /// The origins of dropped writers' definitions, whose tables may have the same `table_id`.
    std::set<NamespaceId> dropped_origins;

    friend bool operator==(const Definition&, const Definition&) = default;
  };

  [[nodiscard]] TableIdentity get_identity(const TrackedPart& part) const;

  TableIdParser parse_table_id_;
  std::set<std::string> definition_names_;
  /// Lacks the tables whose definitions are conflicted.
  std::map<std::string, Definition> definitions_;
};

}  // namespace blobpool
