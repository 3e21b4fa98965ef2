#include "replication/handover_plan.h"

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"
#include "replication/table_writers.h"

namespace blobpool {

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
                                            std::shared_ptr<const PoolState> pool_state,
                                            Sequence sequence) {
  const auto& [old_writer, old_namespace_id, new_writer, pattern, known] = request;
  SummaryRecords records = select_handover_records(summary, pattern);
  records.table_versions.append_range(known.table_versions);
  records.handovers.append_range(known.handovers);
  const NamespaceSummary merged(records);
  const HandoverSet& handovers = merged.get_handover_set();
  const TableWriters table_writers(merged, std::move(pool_state), old_writer);

  Handover handover{.term = handovers.get_max_term() + 1,
                    .old_writer = old_writer,
                    .new_writer = new_writer,
                    .table_pattern = pattern,
                    .old_namespace_id = old_namespace_id,
                    .sequence = sequence};
  bool writes_table = false;
  bool is_repeated = false;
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
  if (!writes_table && pattern != "*") {
    return make_error(ErrorCode::not_found, "member={} has no table that matches {:?}", old_writer,
                      pattern);
  }
  std::vector<Handover> appended = summary.get_handover_set().select_unknown(known.handovers);
  appended.push_back(std::move(handover));
  return appended;
}

}  // namespace blobpool
