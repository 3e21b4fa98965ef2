#include "replication/handover/handover_plan.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"
#include "replication/follow/table_writers.h"

namespace blobpool {
namespace {

/// Returns the accepted handovers with which the two members of `handover` have last exchanged its
/// tables in turn, while neither took part in another handover. The newest is first.
std::vector<const Handover*> list_exchanges(const HandoverSet& handovers,
                                            const Handover& handover) {
  std::vector<const Handover*> exchanges;
  const Handover* later = &handover;
  for (const Handover& earlier : handovers.get_handovers() | std::views::reverse) {
    if (!earlier.involves_member(handover.old_writer) &&
        !earlier.involves_member(handover.new_writer)) {
      continue;
    }
    if (!earlier.has_same_scope(handover) || earlier.accepted_sequence == 0 ||
        earlier.new_namespace_id != later->old_namespace_id) {
      break;
    }
    later = exchanges.emplace_back(&earlier);
  }
  return exchanges;
}

/// Makes `handover` supersede the exchanges between the first two, which cover the tables that
/// later ones exclude, and the last one, which gave the tables to its old writer. It supersedes
/// none if that would change the writers of a table in `summary`.
void supersede_exchanges(Handover& handover, NamespaceSummary summary,
                         const std::shared_ptr<const PoolState>& pool_state) {
  constexpr std::size_t kRetainedCount = 3;
  const auto exchanges = list_exchanges(summary.get_handover_set(), handover);
  if (exchanges.size() < kRetainedCount + 2) return;
  // Only pairs, so that the remaining ones still alternate.
  const auto superseded =
      std::span(exchanges).subspan(1, (exchanges.size() - kRetainedCount) / 2 * 2);
  Handover superseding = handover;
  superseding.last_superseded_term = superseded.front()->term;
  superseding.first_superseded_term = superseded.back()->term;
  for (const Handover* exchange : superseded) {
    if (exchange->first_superseded_term == 0) continue;
    superseding.first_superseded_term =
        std::min(superseding.first_superseded_term, exchange->first_superseded_term);
  }

  NamespaceSummary pruned = summary;
  pruned.apply_transaction({.handovers = {superseding}});
  summary.apply_transaction({.handovers = {handover}});
  const TableWriters expected(summary, pool_state, handover.old_writer);
  const TableWriters actual(pruned, pool_state, handover.old_writer);
  const auto has_same_writers = [&](const std::string& table) {
    return actual.get_writers(table) == expected.get_writers(table);
  };
  if (std::ranges::all_of(summary.get_version_vectors() | std::views::keys, has_same_writers)) {
    handover = std::move(superseding);
  }
}

}  // namespace

SummaryRecords select_handover_records(const NamespaceSummary& summary,
                                       const std::string& table_pattern) {
  SummaryRecords records{.handovers = summary.get_handover_set().get_handovers()};
  for (const auto& [table, vector] : summary.get_version_vectors()) {
    if (!matches_table_pattern(table_pattern, table)) continue;
    for (const auto& [origin, sequence] : vector) {
      records.table_versions.push_back({table, {origin, sequence}});
    }
  }
  return records;
}

Result<std::vector<Handover>> plan_handover(const HandoverRequest& request,
                                            const NamespaceSummary& summary,
                                            const std::shared_ptr<const PoolState>& pool_state,
                                            Sequence sequence) {
  const auto& [old_writer, old_namespace_id, new_writer, pattern, known] = request;
  SummaryRecords records = select_handover_records(summary, pattern);
  records.table_versions.append_range(known.table_versions);
  records.handovers.append_range(known.handovers);
  const NamespaceSummary merged(records);
  const HandoverSet& handovers = merged.get_handover_set();
  const TableWriters table_writers(merged, pool_state, old_writer);

  Handover handover{.term = handovers.get_max_term() + 1,
                    .old_writer = old_writer,
                    .new_writer = new_writer,
                    .table_pattern = pattern,
                    .old_namespace_id = old_namespace_id,
                    .sequence = sequence};
  bool writes_table = false;
  // The new writer must accept such a handover even if it has handed the pattern on meanwhile.
  bool is_repeated = std::ranges::any_of(handovers.get_handovers(), [&](const Handover& earlier) {
    return earlier.accepted_sequence == 0 && earlier.old_writer == old_writer &&
           earlier.new_writer == new_writer && earlier.table_pattern == pattern;
  });
  std::optional<std::pair<std::string, std::string>> foreign_table_and_writer;
  const auto add_foreign_table = [&](const std::string& table, const std::string& writer) {
    const std::string* successor = handovers.find_successor(table, old_writer);
    is_repeated = is_repeated || (successor != nullptr && *successor == new_writer);
    foreign_table_and_writer.emplace(table, writer);
  };
  for (const std::string& table : merged.get_version_vectors() | std::views::keys) {
    const std::set<std::string> writers = table_writers.get_writers(table);
    if (writers.contains(old_writer)) {
      writes_table = true;
    } else {
      handover.excluded_tables.push_back(compute_checksum(table));
      add_foreign_table(table, *writers.begin());
    }
  }
  std::ranges::sort(handover.excluded_tables);
  // The pattern stands for the matching tables that do not exist yet.
  if (const std::string* successor = handovers.find_successor(pattern, old_writer)) {
    add_foreign_table(pattern, *successor);
  } else {
    // Neither member may know the tables of a handover that the old writer has yet to accept.
    writes_table = writes_table || !handovers.list_unaccepted(old_writer).empty();
  }

  if (!writes_table && is_repeated) return {};
  if (!writes_table && foreign_table_and_writer) {
    return make_error(ErrorCode::conflict,
                      "member={} writes no table that matches {:?}; the writer of table={} is "
                      "member={}",
                      old_writer, pattern, foreign_table_and_writer->first,
                      foreign_table_and_writer->second);
  }
  // A member that has handed a pattern over needs a part of it back before it can create a table.
  const std::string* successor = handovers.find_successor(pattern, new_writer);
  const bool is_returned = successor != nullptr && *successor == old_writer;
  if (!writes_table && pattern != "*" && !is_returned) {
    return make_error(ErrorCode::not_found, "member={} has no table that matches {:?}", old_writer,
                      pattern);
  }
  // A request that was delayed past its retry and a failback must not move the tables again.
  const auto is_newer_than_request = [&](const Handover& other) {
    return other.old_writer == new_writer &&
           (known.handovers.empty() || other.term > known.handovers.back().term);
  };
  if (std::ranges::any_of(handovers.get_handovers(), is_newer_than_request)) {
    return make_error(ErrorCode::overloaded,
                      "member={} has handed tables over since it sent the request", new_writer);
  }
  supersede_exchanges(handover, merged, pool_state);
  std::vector<Handover> appended = summary.get_handover_set().select_unknown(known.handovers);
  appended.push_back(std::move(handover));
  return appended;
}

}  // namespace blobpool
