#include "clickhouse/agent/lookup_probes.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/errors.h"

namespace blobpool::clickhouse {
namespace {

/// The probe's number follows.
constexpr std::string_view kProbePrefix = "/* probe ";

constexpr std::string_view kStackListing = R"(WITH queries AS (
  SELECT query_id, thread_ids, if({0}, extract(query, '[0-9]'), '0') AS probe
  FROM system.processes WHERE {0} OR query_id IN ({1}))
SELECT hex(query_id), probe, arrayStringConcat(trace, ' ')
FROM (SELECT query_id, trace FROM system.stack_trace
  WHERE thread_id IN (SELECT arrayJoin(thread_ids) FROM queries)) AS stacks
JOIN queries USING query_id FORMAT TSV)";

using Frames = std::span<const std::string>;

std::ptrdiff_t count_common_frames(Frames first, Frames second) {
  return std::ranges::mismatch(first, second).in1 - first.begin();
}

}  // namespace

std::vector<std::string> make_probe_statements(const TableName& table,
                                               const std::vector<RunningQuery>& queries) {
  std::vector<std::string> statements;
  const auto add_probe = [&](Probe probe, const std::string& text) {
    statements.push_back(fmt::format("{}{} */ {}", kProbePrefix, std::to_underlying(probe), text));
  };
  add_probe(Probe::select, fmt::format("EXPLAIN QUERY TREE SELECT 1 FROM {}", table));
  add_probe(Probe::describe, fmt::format("DESCRIBE TABLE {}", table));
  add_probe(Probe::exists, fmt::format("EXISTS TABLE {}", table));
  const auto uses_merge = [](const RunningQuery& query) { return query.text.contains("merge("); };
  if (std::ranges::any_of(queries, uses_merge)) {
    add_probe(
        Probe::merge,
        fmt::format("EXPLAIN QUERY TREE SELECT 1 FROM merge({}, '^' || regexpQuoteMeta({}) || '$')",
                    quote_string(table.database), quote_string(table.table)));
  }
  return statements;
}

Task<Result<std::vector<CallStack>>> fetch_call_stacks(Connection& connection,
                                                       std::vector<RunningQuery> queries) {
  const auto ids =
      queries | std::views::transform(&RunningQuery::id) | std::views::transform(quote_string);
  CO_ASSIGN_OR_RETURN(
      const std::string output,
      co_await connection.run_statement(fmt::format(
          kStackListing, format_own_statement_condition(kProbePrefix), fmt::join(ids, ", "))));
  CO_ASSIGN_OR_RETURN(const auto rows, (parse_rows<HexField, unsigned, std::string_view>(output)));
  std::vector<CallStack> stacks;
  for (const auto& [query_id, probe, frames] : rows) {
    if (probe > std::to_underlying(Probe::merge)) co_return make_reply_error(output);
    stacks.push_back({.query_id = query_id.value,
                      .probe = static_cast<Probe>(probe),
                      .frames = absl::StrSplit(frames, ' ', absl::SkipEmpty())});
  }
  co_return stacks;
}

std::set<std::string> find_first_lookups(std::span<const CallStack> stacks) {
  const auto get_frames = [&](Probe probe) {
    const auto stack = std::ranges::find(stacks, probe, &CallStack::probe);
    return stack == stacks.end() ? Frames() : Frames(stack->frames);
  };
  const Frames select_frames = get_frames(Probe::select);
  const auto mutex_depth = count_common_frames(select_frames, get_frames(Probe::exists));
  const auto lookup_depth = count_common_frames(select_frames, get_frames(Probe::describe));
  // Both lookups take the mutex in the same function, so its caller must be compared too.
  if (mutex_depth == 0 || lookup_depth < mutex_depth + 2) return {};
  std::set<std::string> query_ids;
  for (const CallStack& stack : stacks) {
    for (const Frames probe_frames : {select_frames, get_frames(Probe::merge)}) {
      if (stack.probe == Probe::none &&
          count_common_frames(stack.frames, probe_frames) >= lookup_depth) {
        query_ids.insert(stack.query_id);
      }
    }
  }
  return query_ids;
}

}  // namespace blobpool::clickhouse
