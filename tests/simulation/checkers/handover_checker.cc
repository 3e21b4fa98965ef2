#include "simulation/checkers/handover_checker.h"

#include <algorithm>
#include <ranges>

#include "simulation/checkers/recovery_checker.h"

namespace blobpool::simulation {
namespace {

void check_acceptance(Recorder& recorder, const PoolHistory& history, const NamespaceHistory& own,
                      const Handover& handover) {
  const auto entry = history.namespaces.find(handover.old_namespace_id);
  // An operator who drops a member discards what only it has.
  if (entry == history.namespaces.end() || entry->second.is_retired()) return;
  const RefState& old_state = entry->second.states.at(entry->second.find_index(handover.sequence));
  const RefState& state = own.states.back();
  const RefSet difference =
      state.live ^ state
                       .merge_with(old_state, history.catalog.select_tables(
                                                  std::bind_front(is_covered, handover)))
                       .live;
  if (difference.none()) return;
  recorder.report_violation("accepted_without_state", "member={} old_writer={} refs={}", own.member,
                            handover.old_writer, history.catalog.describe_refs(difference));
}

/// Those in its log, and those of the member's dropped namespaces.
std::vector<Handover> list_binding_handovers(const PoolHistory& history,
                                             const NamespaceHistory& own) {
  std::vector<Handover> handovers;
  for (const NamespaceHistory& other : history.namespaces | std::views::values) {
    if (other.member == own.member) merge_handovers(handovers, other.states.back().handovers);
  }
  return handovers;
}

}  // namespace

void check_handovers(Recorder& recorder, const PoolHistory& history, const NamespaceHistory& own,
                     const Transaction& transaction) {
  for (const Handover& handover : transaction.handovers) {
    recorder.record_event(
        "    handover term={} from {} to {} of {} excluded_count={} accepted_sequence={}",
        handover.term, handover.old_writer, handover.new_writer, handover.table_pattern,
        handover.excluded_tables.size(), handover.accepted_sequence);
    if (!history.requested_promotions.contains(
            {handover.old_writer, handover.new_writer, handover.table_pattern})) {
      recorder.report_violation("unrequested_handover", "member={} term={}", own.member,
                                handover.term);
    }
    if (handover.new_namespace_id == own.id && handover.accepted_sequence == transaction.sequence) {
      check_acceptance(recorder, history, own, handover);
    }
  }
  if (transaction.cursor || is_drop_of_lost_parts(history, transaction)) return;
  const std::vector<Handover> handovers = list_binding_handovers(history, own);
  for (const std::vector<NamedRef>* refs : {&transaction.drops, &transaction.puts}) {
    for (const NamedRef& ref : *refs) {
      if (!has_handed_over(handovers, own.member, ref.table)) continue;
      recorder.report_violation("old_writer_wrote", "member={} table={}", own.member, ref.table);
    }
  }
}

void check_promotion(Recorder& recorder, const NamespaceHistory& own, const Promotion& promotion) {
  for (const std::string& table : promotion.tables) {
    const auto is_accepted = [&](const Handover& handover) {
      return handover.new_writer == own.member && handover.accepted_sequence > 0 &&
             is_covered(handover, table);
    };
    if (std::ranges::any_of(own.get_visible_states().back().handovers, is_accepted)) continue;
    recorder.report_violation("promotion_not_durable", "member={} table={}", own.member, table);
  }
}

bool may_refuse_table(const PoolHistory& history, const NamespaceHistory& own,
                      const CallStart& start, const std::string& table) {
  std::vector<Handover> known = own.states.at(start.get_index(own)).handovers;
  if (has_handed_over(known, own.member, table)) return true;
  return std::ranges::any_of(history.list_handovers(), [&](const Handover& handover) {
    merge_handovers(known, {handover});
    return has_handed_over(known, own.member, table);
  });
}

}  // namespace blobpool::simulation
