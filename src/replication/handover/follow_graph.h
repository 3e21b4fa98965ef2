#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "pool/pool.h"
#include "refs/state/namespace_state.h"
#include "replication/follow/source_selection.h"

// Which members receive whose changes of a table.

namespace blobpool {

/// Returns the stored state of `member`, or an empty one if that member is dropped or damaged.
Task<Result<NamespaceState>> load_member_state(Pool& pool, std::string member);

/// False if the drops of every writer reach all members that have its refs. A removed rule ends
/// that, as does the drop or repair of a relay.
bool may_have_retained_replicas(const PoolState& state);

/// One member, according to its state and the cached catalog. `state` must outlive it.
class MemberView {
 public:
  MemberView(Pool& pool, std::string name, const NamespaceState& state);

  [[nodiscard]] const NamespaceState& get_state() const { return state_; }
  /// True if it is `source`, or has a rule or a link for it.
  [[nodiscard]] bool follows_table(const std::string& source, const std::string& table) const;
  [[nodiscard]] std::string get_writer(const std::string& table, NamespaceId origin) const;
  /// Returns the writers of the refs that it has had in `table`.
  [[nodiscard]] std::set<std::string> list_writers(const std::string& table) const;
  /// Returns those of them that it does not follow directly.
  [[nodiscard]] std::set<std::string> list_unfollowed_writers(const std::string& table) const;

 private:
  std::string name_;
  const NamespaceState& state_;
  std::shared_ptr<const PoolState> pool_state_;
  std::shared_ptr<const Catalog> catalog_;
  SourceFilters filters_;
};

/// The follow rules and links between members.
class FollowGraph {
 public:
  /// Has `own_name`, whose `own_state` must outlive the result, and the stored state of `members`,
  /// which defaults to all registered ones.
  static Task<Result<std::unique_ptr<const FollowGraph>>> load(
      Pool& pool, std::string own_name, const NamespaceState& own_state,
      std::optional<std::set<std::string>> members = {});

  [[nodiscard]] const std::map<std::string, MemberView>& get_members() const { return members_; }
  /// Returns nullptr if the graph lacks `name`.
  [[nodiscard]] const MemberView* find_member(const std::string& name) const;
  /// Returns `source`, and the members that follow it for `table`, directly or through each other.
  [[nodiscard]] std::set<std::string> list_receivers(const std::string& table,
                                                     const std::string& source) const;

 private:
  std::vector<NamespaceState> stored_states_;
  std::map<std::string, MemberView> members_;
};

/// Member names by table.
using WritersByTable = std::map<std::string, std::set<std::string>>;

/// Returns the other writers that `new_writer` must follow after a move of `tables`: it has had
/// their refs, and so has one of `old_writers`, which still receives their drops.
Task<Result<WritersByTable>> list_inherited_sources(Pool& pool, std::string new_writer,
                                                    const NamespaceState& own_state,
                                                    std::set<std::string> old_writers,
                                                    std::vector<std::string> tables);

}  // namespace blobpool
