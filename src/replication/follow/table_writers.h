#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/pool.h"
#include "refs/state/namespace_summary.h"
#include "replication/follow/table_filter.h"

namespace blobpool {

/// Who writes which table, as one namespace sees it. A table's writers are the origins in its
/// version vector, each replaced by the member that it has handed the table to.
///
/// A view: do not keep it across a suspension.
class TableWriters {
 public:
  /// `summary` is of the namespace of member `own_name`.
  TableWriters(const NamespaceSummary& summary, std::shared_ptr<const PoolState> pool_state,
               const std::string& own_name)
      : summary_(summary), pool_state_(std::move(pool_state)), own_name_(own_name) {}

  /// The member's name, or the id as text if the pool's state lacks it.
  [[nodiscard]] std::string get_origin_name(NamespaceId origin) const;
  /// The member that writes `table` in place of `origin`, or else `origin` itself.
  [[nodiscard]] std::string get_writer(const std::string& table, NamespaceId origin) const;
  [[nodiscard]] std::set<std::string> get_writers(const std::string& table) const;
  /// True if both origins of `table` are namespaces of one member, and `origin` is the earlier.
  [[nodiscard]] bool is_predecessor(const std::string& table, NamespaceId origin,
                                    NamespaceId other) const {
    // Sequences follow the store's clock, so a re-created member's are above its predecessor's.
    return summary_.get_seen_sequence(table, origin) < summary_.get_seen_sequence(table, other) &&
           get_origin_name(origin) == get_origin_name(other);
  }
  /// False if the member that get_writer() names has been dropped from the pool.
  [[nodiscard]] bool is_live_origin(const std::string& table, NamespaceId origin) const;
  /// A writer of `table` that is in the pool, and is not this member.
  [[nodiscard]] std::optional<std::string> find_other_writer(const std::string& table) const;
  /// A followed writer of `table` that a handover makes follow this member, unless this member
  /// writes it too.
  [[nodiscard]] std::optional<std::string> find_following_writer(const std::string& table) const;
  /// True if this member counts as the origin of the refs that `origin` put in `table`.
  [[nodiscard]] bool is_own_origin(const std::string& table, NamespaceId origin) const;
  /// The known tables that `handover` covers, and that this member writes.
  [[nodiscard]] std::vector<std::string> list_own_tables(const Handover& handover) const;

  /// What the summary's follow rules and handovers select.
  [[nodiscard]] SourceFilters make_stored_filters() const;

 private:
  const NamespaceSummary& summary_;
  std::shared_ptr<const PoolState> pool_state_;
  const std::string& own_name_;
};

}  // namespace blobpool
