#include "replication/handover/handover_plan.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"
#include "base/hashing.h"

namespace blobpool {
namespace {

// No member name has a slash.
constexpr std::string_view kGrantorPrefix = "failback/";
constexpr std::string_view kRenameSuffix = "/rename";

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
void supersede_exchanges(Handover& handover, const NamespaceSummary& summary,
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
  NamespaceSummary complete = summary;
  complete.apply_transaction({.handovers = {handover}});
  const TableWriters expected(complete, pool_state, handover.old_writer);
  const TableWriters actual(pruned, pool_state, handover.old_writer);
  const auto has_same_writers = [&](const std::string& table) {
    return actual.get_writers(table) == expected.get_writers(table);
  };
  if (std::ranges::all_of(summary.get_version_vectors() | std::views::keys, has_same_writers)) {
    handover = std::move(superseding);
  }
}

/// Returns a pattern that matches `table` alone.
std::string escape_pattern(std::string_view table) {
  return absl::StrReplaceAll(table, {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}});
}

/// True if the right to write `table` has passed through `member` on its way from one of the
/// table's origins other than `holder`.
bool has_been_writer(const NamespaceSummary& summary, const TableWriters& writers,
                     const std::string& table, const std::string& member,
                     const std::string& holder) {
  std::set<std::string> names;
  for (const SkippedVersions& entry : summary.list_versions(table))
    names.insert(writers.get_origin_name(entry.version.origin));
  names.erase(holder);
  // A rename record does not name the table's first writer.
  if (names.empty()) return is_taken_table(summary, writers, table, holder);
  for (const Handover& handover : summary.get_handover_set().get_handovers()) {
    if (handover.old_writer == member) continue;
    if (handover.covers_table(table) && names.erase(handover.old_writer) > 0)
      names.insert(handover.new_writer);
  }
  return names.contains(member);
}

/// True if the last promotion of `member` that covers `table` has it in its list `tables`.
bool is_listed_by_last_promotion(const HandoverSet& handovers, const std::string& table,
                                 const std::string& member,
                                 std::vector<std::uint64_t> Handover::* tables) {
  for (const Handover& handover : handovers.get_handovers() | std::views::reverse) {
    if (handover.new_writer == member && !is_creation_grant(handover) &&
        handover.covers_table(table))
      return std::ranges::binary_search(handover.*tables, compute_checksum(table));
  }
  return false;
}

/// Records in `handover` what a failback cannot derive from the version vector of `table`, to which
/// the new writer's later writes add the same origin.
void record_moved_table(Handover& handover, const HandoverRequest& request,
                        const NamespaceSummary& merged, const TableWriters& writers,
                        const std::string& table) {
  if (request.options.is_failback) return;
  const std::uint64_t checksum = compute_checksum(table);
  if (writers.get_writers(table).contains(request.new_writer)) {
    if (!request.unused_tables.contains(checksum)) handover.shared_tables.push_back(checksum);
  } else if (!is_taken_table(merged, writers, table, request.new_writer)) {
    handover.returned_tables.push_back(checksum);
  }
}

/// True if `request` leaves `table`, which matches its pattern, to the old writer.
bool is_retained(const HandoverRequest& request, const NamespaceSummary& merged,
                 const TableWriters& writers, const std::string& table) {
  const PromotionOptions& options = request.options;
  if (options.excluded_tables.contains(table)) return true;
  if (!options.is_failback || options.included_tables.contains(table)) return false;
  const HandoverSet& handovers = merged.get_handover_set();
  if (handovers.find_successor(table, request.new_writer) == nullptr) return true;
  return !has_been_writer(merged, writers, table, request.new_writer, request.old_writer) &&
         !is_listed_by_last_promotion(handovers, table, request.old_writer,
                                      &Handover::returned_tables);
}

/// Returns the handover of `pattern`, or nullopt if the new writer already has its tables.
Result<std::optional<Handover>> plan_pattern(const HandoverRequest& request,
                                             const std::string& pattern,
                                             const NamespaceSummary& merged,
                                             const std::shared_ptr<const PoolState>& pool_state,
                                             Sequence sequence) {
  const std::string& old_writer = request.old_writer;
  const std::string& new_writer = request.new_writer;
  const HandoverSet& handovers = merged.get_handover_set();
  const TableWriters table_writers(merged, pool_state, old_writer);

  Handover handover{.term = handovers.get_max_term() + 1,
                    .old_writer = old_writer,
                    .new_writer = new_writer,
                    .table_pattern = pattern,
                    .old_namespace_id = request.old_namespace_id,
                    .sequence = sequence};
  if (request.is_name_claim) {
    handover.table_pattern = escape_pattern(pattern);
    if (!table_writers.get_writers(pattern).contains(old_writer)) return handover;
    return make_error(ErrorCode::conflict, "the writer of table={} is member={}", pattern,
                      old_writer);
  }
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
    if (!Handover{.table_pattern = pattern}.covers_table(table)) continue;
    const std::set<std::string> writers = table_writers.get_writers(table);
    if (writers.contains(old_writer) && !is_retained(request, merged, table_writers, table)) {
      writes_table = true;
      record_moved_table(handover, request, merged, table_writers, table);
      continue;
    }
    // The name of the new writer's dropped table counts as that of a table that is created later.
    const bool is_reusable = request.reusable_tables.contains(compute_checksum(table)) &&
                             writers == std::set{new_writer};
    if (!is_reusable) handover.excluded_tables.push_back(compute_checksum(table));
    if (!writers.contains(old_writer)) add_foreign_table(table, *writers.begin());
  }
  for (auto* tables :
       {&handover.excluded_tables, &handover.shared_tables, &handover.returned_tables})
    std::ranges::sort(*tables);
  // The pattern stands for the matching tables that do not exist yet.
  if (const std::string* successor = handovers.find_successor(pattern, old_writer)) {
    add_foreign_table(pattern, *successor);
  } else {
    // Neither member may know the tables of a handover that the old writer has yet to accept.
    writes_table = writes_table || !handovers.list_unaccepted(old_writer).empty();
    // A narrower pattern has moved the existing tables. A failback leaves the others to both.
    writes_table = writes_table || (is_repeated && !request.options.is_failback);
  }

  if (!writes_table && is_repeated) return std::nullopt;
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
  supersede_exchanges(handover, merged, pool_state);
  return handover;
}

/// A failback without a pattern uses those with which the new writer has handed tables over.
std::set<std::string> list_patterns(const HandoverRequest& request, const HandoverSet& handovers) {
  const PromotionOptions& options = request.options;
  if (!options.is_failback || options.table_pattern != "*") return {options.table_pattern};
  std::set<std::string> patterns;
  for (const Handover& handover : handovers.get_handovers()) {
    if (handover.old_writer == request.new_writer) patterns.insert(handover.table_pattern);
  }
  return patterns;
}

/// Returns the new handovers, and applies them to `merged`.
Result<std::vector<Handover>> plan_patterns(const HandoverRequest& request,
                                            NamespaceSummary& merged,
                                            const std::shared_ptr<const PoolState>& pool_state,
                                            Sequence sequence) {
  const bool is_failback = request.options.is_failback;
  std::vector<Handover> planned;
  const auto add_handover = [&](const Handover& handover) {
    planned.push_back(handover);
    merged.apply_transaction({.handovers = {handover}});
  };
  Status status =
      make_error(ErrorCode::not_found, "member={} has handed no table over", request.new_writer);
  for (const std::string& pattern : list_patterns(request, merged.get_handover_set())) {
    const auto handover = plan_pattern(request, pattern, merged, pool_state, sequence);
    // Of a failback's patterns, some may have gone to other members.
    if (!status) status = handover.transform([](const auto&) {});
    if (!handover || !*handover) continue;
    const bool can_create_tables =
        merged.get_handover_set().find_successor(pattern, request.old_writer) == nullptr &&
        !merged.get_version_vectors().contains(pattern);
    add_handover(**handover);
    if (!is_failback || sequence == 0) continue;
    // The old writer keeps the rights that it had before its promotion.
    const auto is_shared = [&](const std::string& table) {
      return (*handover)->covers_table(table) &&
             is_shared_table(merged.get_handover_set(), table, request.old_writer);
    };
    std::vector<std::string> granted_patterns;
    if (can_create_tables) {
      granted_patterns.push_back(pattern);
    } else {
      granted_patterns.assign_range(merged.get_version_vectors() | std::views::keys |
                                    std::views::filter(is_shared) |
                                    std::views::transform(escape_pattern));
    }
    for (const std::string& granted : granted_patterns) {
      add_handover(make_creation_grant(request.old_writer, granted,
                                       {request.old_namespace_id, sequence}, merged, is_shared));
    }
  }
  RETURN_IF_ERROR(status);
  for (const std::string& table : request.options.included_tables) {
    const TableWriters writers(merged, pool_state, request.old_writer);
    if (!writers.get_writers(table).contains(request.old_writer)) continue;
    ASSIGN_OR_RETURN(const auto handover,
                     plan_pattern(request, escape_pattern(table), merged, pool_state, sequence));
    if (handover) add_handover(*handover);
  }
  return planned;
}

}  // namespace

SummaryRecords select_handover_records(const NamespaceSummary& summary,
                                       const PromotionOptions& options) {
  SummaryRecords records{.handovers = summary.get_handover_set().get_handovers()};
  for (const auto& [table, vector] : summary.get_version_vectors()) {
    if (!is_table_selected(options, table)) continue;
    for (const auto& [origin, sequence] : vector) {
      records.table_versions.push_back({table, {origin, sequence}});
    }
  }
  return records;
}

Handover make_creation_grant(const std::string& member, const std::string& pattern, Version version,
                             const NamespaceSummary& summary, const TablePredicate& is_granted) {
  const std::uint64_t max_term = summary.get_handover_set().get_max_term();
  Handover grant{.term = max_term + 1,
                 .old_writer = fmt::format("{}{}/{}", kGrantorPrefix, member, max_term),
                 .new_writer = member,
                 .table_pattern = pattern,
                 .accepted_sequence = version.sequence,
                 .new_namespace_id = version.origin};
  for (const std::string& table : summary.get_version_vectors() | std::views::keys) {
    if (!is_hidden_table(table) && matches_table_pattern(pattern, table) &&
        !(is_granted && is_granted(table)))
      grant.excluded_tables.push_back(compute_checksum(table));
  }
  std::ranges::sort(grant.excluded_tables);
  return grant;
}

bool is_creation_grant(const Handover& handover) {
  return handover.old_writer.starts_with(kGrantorPrefix);
}

Handover make_rename_record(const std::string& member, const std::string& new_name, Version version,
                            const NamespaceSummary& summary) {
  Handover record = make_creation_grant(member, escape_pattern(new_name), version, summary);
  record.old_writer += kRenameSuffix;
  record.excluded_tables = {compute_checksum(new_name)};
  return record;
}

bool is_taken_table(const NamespaceSummary& summary, const TableWriters& writers,
                    const std::string& table, const std::string& member) {
  const auto is_other_member = [&](NamespaceId origin) {
    return writers.get_origin_name(origin) != member;
  };
  const auto is_rename_record = [&](const Handover& handover) {
    return handover.old_writer.ends_with(kRenameSuffix) &&
           handover.table_pattern == escape_pattern(table);
  };
  const auto vector = summary.get_version_vectors().find(table);
  return (vector != summary.get_version_vectors().end() &&
          std::ranges::any_of(vector->second | std::views::keys, is_other_member)) ||
         std::ranges::any_of(summary.get_handover_set().get_handovers(), is_rename_record);
}

bool is_shared_table(const HandoverSet& handovers, const std::string& table,
                     const std::string& member) {
  return is_listed_by_last_promotion(handovers, table, member, &Handover::shared_tables);
}

bool is_table_selected(const PromotionOptions& options, const std::string& table) {
  return matches_table_pattern(options.table_pattern, table) ||
         options.included_tables.contains(table);
}

NamespaceSummary merge_handover_records(const NamespaceSummary& summary,
                                        const SummaryRecords& records) {
  SummaryRecords merged = select_handover_records(summary, {});
  merged.table_versions.append_range(records.table_versions);
  merged.handovers.append_range(records.handovers);
  return NamespaceSummary(merged);
}

Status check_old_writer_known(const HandoverRequest& request, const PoolState& pool_state) {
  const std::string& name = request.old_writer;
  if (pool_state.find_registration(name) != nullptr ||
      std::ranges::contains(pool_state.former_members | std::views::values, name) ||
      std::ranges::any_of(request.known.handovers, [&](const Handover& handover) {
        return handover.involves_member(name);
      })) {
    return {};
  }
  return make_error(ErrorCode::not_found, "member={} is not registered", name);
}

Result<std::vector<Handover>> plan_handover(const HandoverRequest& request,
                                            const NamespaceSummary& summary,
                                            const std::shared_ptr<const PoolState>& pool_state,
                                            Sequence sequence) {
  const std::vector<Handover>& known = request.known.handovers;
  NamespaceSummary merged = merge_handover_records(summary, request.known);
  ASSIGN_OR_RETURN(const auto planned, plan_patterns(request, merged, pool_state, sequence));
  if (planned.empty()) return {};
  // A request that was delayed past its retry and a failback must not move the tables again.
  const auto is_newer_than_request = [&](const Handover& other) {
    return other.old_writer == request.new_writer &&
           (known.empty() || other.term > known.back().term);
  };
  if (std::ranges::any_of(summary.get_handover_set().get_handovers(), is_newer_than_request) ||
      std::ranges::any_of(pool_state->handovers, is_newer_than_request)) {
    return make_error(ErrorCode::overloaded,
                      "member={} has handed tables over since it sent the request",
                      request.new_writer);
  }
  std::vector<Handover> appended = summary.get_handover_set().select_unknown(known);
  appended.append_range(planned);
  return appended;
}

}  // namespace blobpool
