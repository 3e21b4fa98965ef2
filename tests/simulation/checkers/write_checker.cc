#include "simulation/checkers/write_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/handover_checker.h"
#include "simulation/checkers/lease_checker.h"
#include "simulation/checkers/promotion_refusals.h"
#include "simulation/checkers/snapshot_checker.h"
#include "simulation/scenario.h"

namespace blobpool::simulation {
namespace {

/// The model of a request gives a new ref no version, so outcomes are compared in another order.
std::expected<Parts, ErrorCode> sort_refs(std::expected<Parts, ErrorCode> outcome) {
  if (!outcome) return outcome;
  for (PartRefs& refs : *outcome | std::views::values) {
    std::ranges::sort(refs, {}, [](const PartRef& ref) { return std::tie(ref.value, ref.is_own); });
  }
  return outcome;
}

const RelinkStep* find_relink(const TrackedWrite& write) {
  for (const Step& step : write.attempted_steps.front()) {
    if (const auto* relink = std::get_if<RelinkStep>(&step)) return relink;
  }
  return nullptr;
}

std::set<std::string> list_written_tables(const TrackedWrite& write) {
  std::set<std::string> tables;
  for (const Step& step : write.attempted_steps.front()) {
    std::visit(
        [&]<typename Kind>(const Kind& typed) {
          if constexpr (std::is_same_v<Kind, SnapshotStep>) {
            if (typed.kind == SnapshotStep::Kind::restore) tables.insert_range(kTables);
          } else {
            tables.insert(typed.name.first);
          }
          if constexpr (std::is_same_v<Kind, RenameStep>) tables.insert(typed.target.first);
        },
        step);
  }
  return tables;
}

/// The refs that `state` has under `name`. If it has none, a follower may also be showing any one
/// or two that it has not committed yet.
std::vector<PartRefs> list_provable_refs(const PoolHistory& history, const NamespaceHistory& source,
                                         const CommittedState& state, const RefName& name) {
  const RefCatalog& catalog = history.catalog;
  const auto select_refs = [&](const std::vector<RefId>& ids) {
    PartRefs refs;
    for (const RefId id : ids) {
      const NamedRef& ref = catalog.get_ref(id);
      if (ref.part != name.second || ref.table != name.first) continue;
      refs.emplace_back(catalog.get_value(id), /*is_own=*/false, ref.ref.version.origin);
    }
    return refs;
  };
  std::vector<PartRefs> versions{select_refs(state.order)};
  if (!versions.front().empty() ||
      list_permitted_sources(state.follow_rules.current, history.table_catalogs, source.member,
                             name.first)
          .empty()) {
    return versions;
  }
  const PartRefs unseen = select_refs(catalog.list_ids(~state.seen));
  for (const PartRef& first : unseen) {
    for (const PartRef& second : unseen) versions.push_back({first, second});
  }
  return versions;
}

bool has_part_of_other_writer(const PoolHistory& history, const NamespaceHistory& own,
                              const Parts& parts, const std::string& table) {
  const auto is_of_other_writer = [&](const PartRef& ref) {
    return !history.list_writers(ref.origin, table).contains(own.member);
  };
  return std::ranges::any_of(parts, [&](const auto& entry) {
    return entry.first.first == table && std::ranges::any_of(entry.second, is_of_other_writer);
  });
}

bool may_have_other_writer(const PoolHistory& history, const NamespaceHistory& own,
                           const std::string& table) {
  const RefCatalog& catalog = history.catalog;
  return std::ranges::any_of(catalog.list_ids(catalog.get_table_refs(table)), [&](RefId id) {
    return history.list_writers(catalog.get_ref(id).ref.version.origin, table) !=
           std::set{own.member};
  });
}

}  // namespace

TrackedWrite& WriteChecker::add_write(CallStart start) {
  return writes_.emplace_back(
      TrackedWrite{.id = writes_.size() + 1, .first_start = std::move(start)});
}

RefState WriteChecker::end_attempt(TrackedWrite& write, const ProcessHistory& process,
                                   const CallStart& start, const Status& status) {
  if (has_error(status, ErrorCode::outcome_unknown)) return {};
  write.open_attempts.erase(write.open_attempts.find(&process));
  const bool is_retriable = !status && (status.error().is_transient() ||
                                        history_.is_explained_by_damage(status.error(), start));
  // check_lease() accepts an answer from a stale state only after a fault of a monotonic clock.
  const bool is_definitive = !is_retriable && check_lease(recorder_, process, start);
  if (!status) {
    const bool is_settled = write.open_attempts.empty() && write.acknowledging_namespace == nullptr;
    // A retry of a committed write may fail, but only with a transient error.
    retract_matches(write, [&](TransactionId transaction) {
      return is_settled || (is_definitive && transaction.first == process.mounted_namespace &&
                            transaction.second <= start.get_index(*transaction.first));
    });
  }
  if (!is_definitive) return {};

  NamespaceHistory& own = *process.mounted_namespace;
  if (has_error(status, ErrorCode::conflict) &&
      std::ranges::any_of(list_written_tables(write), [&](const std::string& table) {
        return may_refuse_table(history_, own, start, table);
      })) {
    return {};
  }
  if (has_error(status, ErrorCode::conflict) &&
      may_save_conflicted_part(history_.catalog, write, own, start))
    return {};
  if (!status && is_refused_for_retained_replica(history_, own, start, status.error())) return {};
  const auto removes_protected_replica = [&](const std::vector<Step>& steps) {
    return is_protected_replica(history_, own, start, steps, status.error());
  };
  if (!status && std::ranges::any_of(write.attempted_steps, removes_protected_replica)) return {};
  // A retry repeats the answer of an earlier attempt, which may have changed nothing.
  std::optional<StateIndex> index =
      status ? find_idle_outcome(write, own, write.first_start, std::nullopt)
             : find_idle_outcome(write, own, start, status.error().code);
  for (const auto& [history, matched_index] : write.matches) {
    if (!status || history != &own || matched_index >= own.get_visible_states().size()) continue;
    index = std::min(matched_index, index.value_or(matched_index));
  }
  // Promotions can have brought the key from the member's dropped namespace, which has committed
  // it.
  const auto is_inherited = [&](const TransactionId& match) {
    return match.first->is_retired() && history_.has_promotion();
  };
  if (!index && status && std::ranges::any_of(write.matches, is_inherited)) return {};
  if (!index) {
    recorder_.report_violation(status ? "acknowledged_write_missing" : "wrong_write_error",
                               "process={} write={} error={}", process.name, write.id,
                               status ? "none" : format_as(status.error()));
    return {};
  }
  if (!status) return {};
  write.acknowledging_namespace = &own;
  check_single_effect(write);
  own.confirmed_index = std::max(own.confirmed_index, *index);
  own.published_index = std::max(own.published_index, *index);
  return own.states.at(*index);
}

void WriteChecker::check_transaction(const NamespaceHistory& own, const ProcessHistory& writer) {
  const StateIndex previous = own.get_last_index() - 1;
  if (own.states.at(previous).live == own.states.back().live) return;
  const Outcome outcome = history_.catalog.make_parts(own.states.back(), own.id);
  bool has_cause = false;
  for (TrackedWrite& write : writes_) {
    if (!write.open_attempts.contains(&writer) || write.acknowledging_namespace == &own ||
        !(own.states.back().has_attached_tables ? is_attached_snapshot(history_, write, own)
                                                : has_outcome(write, own, previous, outcome))) {
      continue;
    }
    write.matches.emplace_back(&own, own.get_last_index());
    has_cause = true;
  }
  if (has_cause) return;
  recorder_.report_violation("unrequested_transaction", "member={} sequence={}", own.member,
                             own.get_sequence());
}

void WriteChecker::remove_lost_matches(const NamespaceHistory& own) {
  for (TrackedWrite& write : writes_) {
    std::erase_if(write.matches, [&](TransactionId match) {
      return match.first == &own && match.second > own.get_last_index();
    });
  }
}

std::vector<PartRefs> WriteChecker::list_source_refs(const TrackedWrite& write) const {
  const RelinkStep* relink = find_relink(write);
  std::vector<PartRefs> versions;
  for (const NamespaceHistory& source : history_.namespaces | std::views::values) {
    if (relink == nullptr || source.member != relink->source) continue;
    if (source.is_retired()) versions.emplace_back();
    StateIndex first_index = write.first_start.get_index(source);
    // After a fault of a monotonic clock, a replaced holder can still answer.
    for (const auto& [holder, lease_end, service_end, index] : source.replaced_holders) {
      if (service_end + holder->clock_standstill > std::max(lease_end, write.first_start.time)) {
        first_index = std::min(first_index, index);
      }
    }
    for (const CommittedState& state :
         source.get_visible_states() | std::views::drop(first_index)) {
      for (PartRefs& refs : list_provable_refs(history_, source, state, relink->name)) {
        if (!std::ranges::contains(versions, refs)) versions.push_back(std::move(refs));
      }
    }
  }
  if (versions.empty()) versions.emplace_back();
  return versions;
}

std::vector<OriginRoles> WriteChecker::list_origin_roles(const TrackedWrite& write,
                                                         const NamespaceHistory& own,
                                                         const Parts& parts) const {
  std::vector<OriginRoles> subsets(1);
  const auto add_role = [&](const OriginRoles::value_type& role) {
    if (subsets.back().contains(role)) return;
    for (OriginRoles subset : std::vector(subsets)) {
      subset.insert(role);
      subsets.push_back(std::move(subset));
    }
  };
  const auto* step = std::get_if<SnapshotStep>(&write.attempted_steps.front().front());
  for (const auto& [name, refs] : parts) {
    if (refs.size() < 2) continue;
    for (const PartRef& ref : refs) {
      if (ref.origin != own.id &&
          history_.list_writers(ref.origin, name.first).contains(own.member)) {
        add_role({OriginRole::inherited, ref.origin, name.first});
      }
    }
  }
  if (step == nullptr || step->kind != SnapshotStep::Kind::restore) return subsets;
  for (const std::string& table : kTables) {
    const OriginRoles::value_type role{OriginRole::followed, NamespaceId{}, table};
    if (has_part_of_other_writer(history_, own, parts, table)) {
      for (OriginRoles& subset : subsets) subset.insert(role);
    } else if (may_have_other_writer(history_, own, table)) {
      add_role(role);
    }
  }
  return subsets;
}

bool WriteChecker::has_outcome(const TrackedWrite& write, const NamespaceHistory& own,
                               StateIndex index, const Outcome& outcome) const {
  const Outcome expected = sort_refs(outcome);
  const RefCatalog& catalog = history_.catalog;
  const CommittedState& state = own.states.at(index);
  const Parts parts = catalog.make_parts(state, own.id);
  const RelinkStep* relink = find_relink(write);
  for (const PartRefs& source_refs : list_source_refs(write)) {
    Parts read_parts = parts;
    if (!source_refs.empty()) read_parts[relink->name].append_range(source_refs);
    for (const OriginRoles& roles : list_origin_roles(write, own, read_parts)) {
      for (const std::vector<Step>& steps : write.attempted_steps) {
        if (sort_refs(apply_steps(parts, steps, source_refs, roles)) == expected) return true;
      }
    }
  }
  const std::vector<Step>& steps = write.attempted_steps.front();
  if (!std::holds_alternative<SnapshotStep>(steps.front())) return false;

  // A snapshot covers what the member shows, which lacks the parts whose drop it has relinked but
  // not committed yet.
  RefSet dropped_elsewhere;
  for (const NamespaceHistory& other : history_.namespaces | std::views::values) {
    if (&other != &own) dropped_elsewhere |= other.states.back().seen & ~other.states.back().live;
  }
  std::set<std::string> dropped_parts;
  for (const RefId id : catalog.list_ids(state.live & dropped_elsewhere)) {
    dropped_parts.insert(catalog.get_ref(id).part);
  }
  const auto omit_dropped_parts = [&](Parts remaining) {
    std::erase_if(remaining,
                  [&](const auto& entry) { return dropped_parts.contains(entry.first.second); });
    return remaining;
  };
  const Outcome remaining = expected.transform(omit_dropped_parts);
  return std::ranges::any_of(list_origin_roles(write, own, parts), [&](const OriginRoles& roles) {
    const auto apply_to = [&](const Parts& shown) {
      return sort_refs(apply_steps(shown, steps, {}, roles)).transform(omit_dropped_parts);
    };
    return apply_to(parts) == remaining || apply_to(omit_dropped_parts(parts)) == remaining;
  });
}

std::optional<StateIndex> WriteChecker::find_idle_outcome(const TrackedWrite& write,
                                                          const NamespaceHistory& own,
                                                          const CallStart& start,
                                                          std::optional<ErrorCode> error) const {
  for (StateIndex index = start.get_index(own); index < own.get_visible_states().size(); ++index) {
    const Outcome expected = error ? Outcome(std::unexpected(*error))
                                   : history_.catalog.make_parts(own.states[index], own.id);
    if (has_outcome(write, own, index, expected)) return index;
  }
  return std::nullopt;
}

void WriteChecker::retract_matches(TrackedWrite& write,
                                   const std::function<bool(TransactionId)>& is_excluded) {
  for (const TransactionId& match : write.matches | std::views::filter(is_excluded)) {
    if (count_causes(match) > 1) continue;
    recorder_.report_violation("failed_write_committed", "write={} member={} sequence={}", write.id,
                               match.first->member, match.second);
  }
  std::erase_if(write.matches, is_excluded);
}

void WriteChecker::check_single_effect(const TrackedWrite& write) {
  const auto is_certain = [&](const auto& match) {
    return !match.first->is_retired() && count_causes(match) == 1;
  };
  if (std::ranges::count_if(write.matches, is_certain) > 1) {
    recorder_.report_violation("write_committed_twice", "write={}", write.id);
  }
}

std::size_t WriteChecker::count_causes(TransactionId transaction) const {
  return std::ranges::count_if(writes_, [&](const TrackedWrite& write) {
    return std::ranges::contains(write.matches, transaction);
  });
}

}  // namespace blobpool::simulation
