#pragma once

#include <map>

#include "member/feed/tracked_part.h"

namespace blobpool {

/// A follower keeps the table of a dropped member, so a pool table can have the refs of several of
/// an engine's tables. This records the one whose definition is current.
class CurrentDefinitions {
 public:
  explicit CurrentDefinitions(TableIdParser parse_table_id) : parse_table_id_(parse_table_id) {}

  /// `definitions` are all refs of `table` named kTableDefinitionRef. Returns true if
  /// is_superseded() may have changed for its parts.
  bool update_table(const TableWriters& writers, const std::string& table,
                    std::vector<std::shared_ptr<TrackedPart>> definitions);
  /// True if another origin has written `part` for another table than the current one.
  [[nodiscard]] bool is_superseded(const TrackedPart& part) const;

 private:
  struct Definition {
    NamespaceId origin{};
    std::string table_id;

    friend bool operator==(const Definition&, const Definition&) = default;
  };

  TableIdParser parse_table_id_;
  /// Lacks the tables whose definitions are conflicted.
  std::map<std::string, Definition> definitions_;
};

}  // namespace blobpool
