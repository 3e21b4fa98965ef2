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
  [[nodiscard]] bool has_parts(const std::string& table) const {
    return state && state->refs.get_table(table).part_count > 0;
  }
  [[nodiscard]] std::set<std::string> list_tables_of(const std::string& writer) const {
    const auto tables = tables_by_writer.find(writer);
    return tables == tables_by_writer.end() ? std::set<std::string>() : tables->second;
  }
  /// False if a promotion must keep the new writer's replicas, instead of this member's refs.
  [[nodiscard]] bool has_valid_log() const { return state && !registration.is_diverged(); }
};

/// The members that one `member drop` removes, and the others.
struct PoolView {
  std::shared_ptr<const PoolState> pool_state;
  std::shared_ptr<const Catalog> catalog;
  std::vector<MemberView> departing;
  /// Without the retired ones.
  std::vector<MemberView> remaining;

  /// The tables for which the catalog lists `member`, including the empty ones.
  [[nodiscard]] std::set<std::string> list_claimed_tables(const MemberView& member) const;
  /// The member that writes `table` in place of `origin`, as `member` sees it.
  [[nodiscard]] std::string get_writer(const MemberView& member, const std::string& table,
                                       NamespaceId origin) const;
};

/// Reads the heads of `departing_ids` before those of the other members. The state of the members
/// in `damaged_ids` stays absent.
Task<Result<PoolView>> read_pool_view(Job& job, std::vector<NamespaceId> departing_ids,
                                      std::set<NamespaceId> damaged_ids);

}  // namespace blobpool::gc
