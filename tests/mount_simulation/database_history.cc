#include "mount_simulation/database_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace blobpool::simulation {
namespace {

bool is_published_by_part(std::string_view statement) {
  return statement.starts_with("INSERT") || statement.contains(" DELETE WHERE ");
}

bool is_between(const TableState& state, const TableState& before, const TableState& after) {
  Rows min_rows;
  Rows max_rows;
  std::ranges::set_intersection(before.rows, after.rows, std::inserter(min_rows, min_rows.end()));
  std::ranges::set_union(before.rows, after.rows, std::inserter(max_rows, max_rows.end()));
  return state.columns == before.columns && std::ranges::includes(state.rows, min_rows) &&
         std::ranges::includes(max_rows, state.rows);
}

std::optional<TableState> find_table(const DatabaseState& tables, const std::string& name) {
  const auto table = tables.find(name);
  return table == tables.end() ? std::nullopt : std::optional(table->second);
}

std::string format_state(const std::optional<TableState>& state) {
  return state ? fmt::format("columns={:?} rows={}", state->columns, state->rows) : "absent";
}

}  // namespace

void DatabaseHistory::begin_statement() {
  ++begun_count_;
  recorder_.record_event("database={} begins {:.80}", recording_.database, get_statement());
}

DatabaseState DatabaseHistory::get_tables(std::size_t statement_count) const {
  return statement_count == 0 ? DatabaseState() : recording_.statements[statement_count - 1].tables;
}

std::optional<TableState> DatabaseHistory::find_state(const std::string& table,
                                                      std::size_t statement_count) const {
  return find_table(get_tables(statement_count), table);
}

std::optional<std::size_t> DatabaseHistory::find_position(const std::string& table,
                                                          const std::optional<TableState>& state,
                                                          std::size_t min_position) const {
  for (std::size_t position = min_position; position <= 2 * begun_count_; ++position) {
    const std::size_t statement_count = position / 2;
    const std::optional<TableState> before = find_state(table, statement_count);
    if (position % 2 == 0) {
      if (state == before) return position;
    } else if (state && before && state != before &&
               is_published_by_part(recording_.statements[statement_count].text) &&
               is_between(*state, *before, get_tables(statement_count + 1).at(table))) {
      return position;
    }
  }
  return std::nullopt;
}

void DatabaseHistory::check_writer(const DatabaseState& tables) {
  if (tables == get_tables(acknowledged_count_) || tables == get_tables(begun_count_)) return;
  std::string description;
  bool is_valid =
      is_published_by_part(get_statement()) && tables.size() == get_tables(begun_count_).size();
  for (const auto& [name, state] : tables) {
    is_valid = is_valid && find_position(name, state, 2 * acknowledged_count_);
    description += fmt::format(" table={} {}", name, format_state(state));
  }
  if (is_valid) return;
  recorder_.report_violation(
      begun_count_ == acknowledged_count_ ? "statement_lost" : "statement_not_atomic",
      "database={} after statement={:.80?} has{}", recording_.database, get_statement(),
      description);
}

void DatabaseHistory::check_follower(const std::string& table,
                                     const std::optional<TableState>& state) {
  std::size_t& last_position = follower_positions_[table];
  if (const std::optional<std::size_t> position = find_position(table, state, last_position)) {
    last_position = *position;
    recorder_.record_event("follower has table={}.{} position={}", recording_.database, table,
                           *position);
    return;
  }
  recorder_.report_violation(
      find_position(table, state, 0) ? "follower_state_reverted" : "follower_state_unknown",
      "table={}.{} after position={} is {}; last_statement={:.80?}", recording_.database, table,
      last_position, format_state(state), get_statement());
}

}  // namespace blobpool::simulation
