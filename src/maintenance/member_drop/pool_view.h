#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gc/round/head_set.h"
#include "refs/state/namespace_state.h"

namespace blobpool::gc {

/// One version of a member's namespace, as `member drop` reads it.
struct MemberView {
  Registration registration;
  /// Absent if the head is damaged.
  std::optional<EffectiveHead> current;
  /// At the presumed head. Absent if the namespace is damaged or retired.
  std::optional<NamespaceState> state;
  /// The tables in which it has refs that a departing member writes, by that member's name.
  std::map<std::string, std::set<std::string>> tables_by_writer;

  [[nodiscard]] const std::string& get_name() const { return registration.name; }
  [[nodiscard]] bool is_running() const { return current && current->has_live_lease(); }
  [[nodiscard]] bool is_retired() const {
    return current && current->head.state == HeadState::retired;
  }
  /// False if a promotion must keep the new writer's replicas, instead of this member's refs.
  [[nodiscard]] bool has_valid_log() const { return state && !registration.is_diverged(); }
};

/// The members that one `member drop` removes, and the others.
struct PoolView {
  std::shared_ptr<const PoolState> pool_state;
  std::vector<MemberView> departing;
  /// Without the retired ones.
  std::vector<MemberView> remaining;

  /// The member that writes `table` in place of `origin`, as `member` sees it.
  [[nodiscard]] std::string get_writer(const MemberView& member, const std::string& table,
                                       NamespaceId origin) const;
};

/// Reads the heads of `departing_ids` before those of the other members. The state of the members
/// in `damaged_ids` stays absent.
Task<Result<PoolView>> read_pool_view(Job& job, std::vector<NamespaceId> departing_ids,
                                      std::set<NamespaceId> damaged_ids);

}  // namespace blobpool::gc
