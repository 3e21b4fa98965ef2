#pragma once

#include <map>
#include <optional>

#include "blobpool/options.h"
#include "refs/state/namespace_state.h"
#include "upgrade/handover_history.h"

namespace blobpool::upgrade {

inline constexpr RequestOptions kReadOptions{RequestClass::metadata};

/// A namespace that no member can mount until the upgrade ends.
struct FrozenNamespace {
  std::string name;
  Head head;
  std::string etag;
  /// At `head`.
  NamespaceState state;
  /// `head` differs from the version with `etag`.
  bool is_changed = false;

  [[nodiscard]] bool is_retired() const { return head.state == HeadState::retired; }
  /// True if it takes `table` from `source`, by a rule or by one of the table's `links`.
  [[nodiscard]] bool follows_table(const std::string& source, const std::string& table,
                                   const std::set<FollowLink>& links) const;
};

/// A pool of format version 1 or 2, whose heads are fenced.
struct FrozenPool {
  Pool& pool;
  PoolState state;
  TableIdParser parse_table_id = nullptr;
  /// Without damaged ones, and retired ones whose blobs the collector may have deleted.
  std::map<NamespaceId, FrozenNamespace> namespaces;
  /// See merge_handovers().
  std::vector<Handover> handovers;

  /// The member's name, or the id as text if nothing records that.
  [[nodiscard]] std::string get_origin_name(NamespaceId origin) const;
  /// True if the namespace has left the pool, or a later one has its name.
  [[nodiscard]] bool is_dropped(NamespaceId id) const;
  [[nodiscard]] bool has_member(const std::string& name) const;
  /// Returns nullptr if that member is dropped or damaged.
  [[nodiscard]] const FrozenNamespace* find_member(const std::string& name) const;
  /// False if `origin` was dropped without a handover, or if its successor was dropped.
  [[nodiscard]] bool is_live_origin(const TableHistory& history, NamespaceId origin) const;
  /// True if `member` has had refs in `table` whose origin or writer was dropped.
  [[nodiscard]] bool has_dropped_origin(const FrozenNamespace& member, const std::string& table,
                                        const TableHistory& history) const;
  [[nodiscard]] TableIdentity get_identity(const std::string& table, const NamedRef& named) const;
};

/// Sorted by part.
Task<Result<std::vector<NamedRef>>> read_table_refs(const FrozenNamespace& member,
                                                    std::string table);

/// Adds `transaction` to the head and state of `member`, but does not write that head.
Task<Status> apply_upgrade_transaction(const FrozenPool& frozen, FrozenNamespace& member,
                                       Transaction transaction);

/// Logs damage and returns success: no program can read it, and it must not stop the other members.
Status skip_damage(std::string_view member, Status status);

}  // namespace blobpool::upgrade
