#include "simulation/checkers/write_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/read_checker.h"

namespace blobpool::simulation {

TrackedWrite& WriteChecker::add_write(std::vector<Step> steps, CallStart start) {
  return writes_.emplace_back(writes_.size() + 1, std::move(steps), std::move(start));
}

RefState WriteChecker::end_attempt(TrackedWrite& write, const ProcessHistory& process,
                                   const CallStart& start, const Status& status) {
  if (has_error(status, ErrorCode::outcome_unknown)) return {};
  write.open_attempts.erase(write.open_attempts.find(&process));
  const bool is_retriable = !status && (status.error().is_transient() ||
                                        history_.is_explained_by_damage(status.error(), start));
  if (!status) {
    const bool is_settled = write.open_attempts.empty() && write.acknowledging_namespace == nullptr;
    // A retry of a committed write may fail, but only with a transient error.
    retract_matches(write, [&](TransactionId transaction) {
      return is_settled || (!is_retriable && transaction.first == process.mounted_namespace &&
                            transaction.second <= start.get_sequence(*transaction.first));
    });
  }
  if (is_retriable || !check_lease(recorder_, history_, process, start)) return {};

  NamespaceHistory& own = *process.mounted_namespace;
  // A retry repeats the answer of an earlier attempt, which may have changed nothing.
  std::optional<Sequence> sequence =
      status ? find_idle_outcome(write, own, write.first_start, std::nullopt)
             : find_idle_outcome(write, own, start, status.error().code);
  for (const auto& [history, matched_sequence] : write.matches) {
    if (!status || history != &own) continue;
    sequence = std::min(matched_sequence, sequence.value_or(matched_sequence));
  }
  if (!sequence) {
    recorder_.report_violation(status ? "acknowledged_write_missing" : "wrong_write_error",
                               "process={} write={} error={}", process.name, write.id,
                               status ? "none" : format_as(status.error()));
    return {};
  }
  if (!status) return {};
  write.acknowledging_namespace = &own;
  check_single_effect(write);
  own.confirmed_sequence = std::max(own.confirmed_sequence, *sequence);
  return own.states.at(*sequence);
}

void WriteChecker::check_transaction(const ProcessHistory& writer) {
  const NamespaceHistory& own = *writer.mounted_namespace;
  const Sequence previous = own.get_sequence() - 1;
  if (own.states.at(previous).live == own.states.back().live) return;
  const Outcome outcome = history_.catalog.make_parts(own.states.back(), own.id);
  bool has_cause = false;
  for (TrackedWrite& write : writes_) {
    if (!write.open_attempts.contains(&writer) || write.acknowledging_namespace == &own ||
        !has_outcome(write, own, previous, outcome)) {
      continue;
    }
    write.matches.emplace_back(&own, own.get_sequence());
    has_cause = true;
  }
  if (has_cause) return;
  recorder_.report_violation("unrequested_transaction", "member={} sequence={}", own.member,
                             own.get_sequence());
}

std::set<std::optional<PartValue>> WriteChecker::list_source_parts(
    const TrackedWrite& write) const {
  const auto step = std::ranges::find_if(
      write.steps, [](const Step& step) { return std::holds_alternative<RelinkStep>(step); });
  if (step == write.steps.end()) return {std::nullopt};
  const auto& relink = std::get<RelinkStep>(*step);
  const auto has_name = [&](RefId id) {
    const NamedRef& ref = history_.catalog.get_ref(id);
    return ref.part == relink.name.second && ref.table == relink.name.first;
  };

  std::set<std::optional<PartValue>> values;
  for (const NamespaceHistory& source : history_.namespaces | std::views::values) {
    if (source.member != relink.source) continue;
    if (source.is_retired()) values.emplace();
    // A replaced holder can answer a peer for as long as it can answer a read (docs/promises.md).
    const Duration skew = history_.store_clock_skew;
    Sequence first_sequence = write.first_start.get_sequence(source);
    for (const auto& [lease_end, sequence] : source.replaced_holders) {
      if ((skew > 0s && write.first_start.time < lease_end + skew) || history_.has_faulty_clocks) {
        first_sequence = std::min(first_sequence, sequence);
      }
    }
    for (const CommittedState& state : source.states | std::views::drop(first_sequence)) {
      const auto id = std::ranges::find_if(state.order, has_name);
      values.insert(id == state.order.end() ? std::nullopt
                                            : std::optional(history_.catalog.get_value(*id)));
    }
  }
  if (values.empty()) values.emplace();
  return values;
}

bool WriteChecker::has_outcome(const TrackedWrite& write, const NamespaceHistory& own,
                               Sequence sequence, const Outcome& expected) const {
  const RefCatalog& catalog = history_.catalog;
  const CommittedState& state = own.states.at(sequence);
  const Parts parts = catalog.make_parts(state, own.id);
  for (const std::optional<PartValue>& source_part : list_source_parts(write)) {
    if (apply_steps(parts, write.steps, source_part) == expected) return true;
  }
  if (!std::holds_alternative<SnapshotStep>(write.steps.front())) return false;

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
  const auto apply_to = [&](const Parts& shown) {
    return apply_steps(shown, write.steps, std::nullopt).transform(omit_dropped_parts);
  };
  const Outcome remaining = expected.transform(omit_dropped_parts);
  return apply_to(parts) == remaining || apply_to(omit_dropped_parts(parts)) == remaining;
}

std::optional<Sequence> WriteChecker::find_idle_outcome(const TrackedWrite& write,
                                                        const NamespaceHistory& own,
                                                        const CallStart& start,
                                                        std::optional<ErrorCode> error) const {
  for (Sequence sequence = start.get_sequence(own); sequence <= own.get_sequence(); ++sequence) {
    const Outcome expected = error ? Outcome(std::unexpected(*error))
                                   : history_.catalog.make_parts(own.states[sequence], own.id);
    if (has_outcome(write, own, sequence, expected)) return sequence;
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
