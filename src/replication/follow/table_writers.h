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

/// Who writes which table, according to one namespace's version vectors and copy of the catalog.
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
  /// Omits another writer from which the namespace has had no ref, unless it is the only one.
  [[nodiscard]] std::set<std::string> get_writers(const std::string& table) const;
  [[nodiscard]] bool is_dropped_member(const std::string& member) const;
  /// A writer of `table` that is in the pool, and is not this member.
  [[nodiscard]] std::optional<std::string> find_other_writer(const std::string& table) const;
  /// True if this member counts as the origin of the refs that `origin` put in `table`.
  [[nodiscard]] bool is_own_origin(const std::string& table, NamespaceId origin) const;

  /// What the summary's follow rules and links select.
  [[nodiscard]] SourceFilters make_stored_filters() const;

 private:
  const NamespaceSummary& summary_;
  std::shared_ptr<const PoolState> pool_state_;
  const std::string& own_name_;
};

}  // namespace blobpool
