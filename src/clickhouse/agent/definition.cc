#include "clickhouse/agent/definition.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <span>

#include "base/errors.h"
#include "clickhouse/configuration.h"

namespace blobpool::clickhouse {
namespace {

using Tokens = std::span<const std::string_view>;

/// Engines that store no rows on the server and consume no queue.
constexpr auto kDatalessEngines = std::to_array<std::string_view>(
    {"Alias", "Dictionary", "Distributed", "Merge", "Null", "`Null`"});

/// A follower sets these to 0. The deduplication log needs a writable disk, and a periodic refresh
/// would race with the agent's.
constexpr auto kDisabledSettings =
    std::to_array<std::string_view>({"non_replicated_deduplication_window",
                                     "refresh_parts_interval", "max_suspicious_broken_parts"});

/// Returns the statement's text from the first of `tokens` to the last.
std::string_view get_text(Tokens tokens) {
  return tokens.empty() ? std::string_view()
                        : std::string_view(tokens.front().begin(), tokens.back().end());
}

/// Returns the index of the first `keyword` that starts a line, or the count of `tokens`.
/// ClickHouse starts a line for each clause, so a column of that name never matches.
std::size_t find_clause(Tokens tokens, std::string_view keyword) {
  const auto is_match = [&](std::string_view token) {
    return token == keyword && *std::prev(token.begin()) == '\n';
  };
  return std::ranges::find_if(tokens, is_match) - tokens.begin();
}

/// Returns the settings of a follower, each with a final comma.
Result<std::string> rewrite_settings(Tokens settings) {
  std::string result;
  for (const Tokens setting : std::views::split(settings, std::string_view(","))) {
    if (setting.empty() || std::ranges::contains(kDisabledSettings, setting.front())) continue;
    if (setting.front() != "disk" && setting.front() != "storage_policy") {
      absl::StrAppend(&result, get_text(setting), ", ");
    } else if (setting.back() != quote_string(kPoolDiskName)) {
      return make_error(ErrorCode::unsupported, "the table's {} is not {:?}", setting.front(),
                        kPoolDiskName);
    }
  }
  for (const std::string_view name : kDisabledSettings) absl::StrAppend(&result, name, " = 0, ");
  return result;
}

Result<std::string> rewrite_materialized_view(Tokens clauses, std::string_view quoted_uuid,
                                              std::string_view database) {
  const auto target = std::ranges::find(clauses, "TO");
  const auto columns = std::ranges::find_if(
      clauses, [](std::string_view token) { return token.starts_with("(\n"); });
  if (columns == clauses.end()) {
    return make_error(ErrorCode::invalid_argument, "the materialized view has no column list");
  }
  std::string target_name;
  if (find_clause(clauses, "ENGINE") < clauses.size() || target > columns) {
    const std::string_view uuid = quoted_uuid.substr(1, quoted_uuid.size() - 2);
    target_name = format_as(TableName{std::string(database), absl::StrCat(".inner_id.", uuid)});
  } else {
    target_name = get_text({std::next(target), columns});
  }
  const Tokens header = clauses.first(find_clause(clauses, "AS"));
  const Tokens security =
      header.subspan(std::min({find_clause(header, "DEFINER"), find_clause(header, "SQL"),
                               find_clause(header, "COMMENT")}));
  return fmt::format("TO {} {} {} AS SELECT 1", target_name, *columns, get_text(security));
}

}  // namespace

Result<Definition> Definition::parse(std::string_view statement, std::string_view database) {
  ASSIGN_OR_RETURN(const std::vector<std::string_view> tokens, split_tokens(statement));
  const auto placeholder = std::ranges::find(tokens, "_");
  // The placeholder for the name, the keyword UUID and its value.
  constexpr std::ptrdiff_t kNameTokenCount = 3;
  if (tokens.end() - placeholder <= kNameTokenCount || placeholder[1] != "UUID") {
    return make_error(ErrorCode::invalid_argument, "the definition has no UUID");
  }
  const std::string_view keywords = get_text({tokens.begin(), placeholder});
  const Tokens clauses(placeholder + kNameTokenCount, tokens.end());
  std::string text(get_text(clauses));
  if (keywords == "ATTACH VIEW") return Definition(TableKind::view, keywords, text);
  if (keywords.ends_with(" DICTIONARY")) {
    return Definition(TableKind::dictionary, "CREATE DICTIONARY", text);
  }
  if (keywords == "ATTACH MATERIALIZED VIEW") {
    ASSIGN_OR_RETURN(text, rewrite_materialized_view(clauses, placeholder[2], database));
    return Definition(TableKind::view, keywords, text);
  }

  const Tokens engine_clause = clauses.subspan(find_clause(clauses, "ENGINE"));
  const std::string_view engine = engine_clause.size() > 2 ? engine_clause[2] : "";
  const bool is_dataless = std::ranges::contains(kDatalessEngines, engine);
  const bool is_merge_tree = engine.ends_with("MergeTree") && !engine.starts_with("Replicated");
  if (keywords != "ATTACH TABLE" || !(is_dataless || is_merge_tree)) {
    return make_error(ErrorCode::unsupported, "a follower cannot read engine={:?}", engine);
  }
  if (is_dataless && engine.contains("Null")) {
    // Only the writer runs the table's materialized views, so a follower would discard the rows.
    const std::size_t column_list_end = clauses.front().size() - 1;
    text.insert(column_list_end, ", CONSTRAINT table_is_written_by_another_member CHECK 0");
  }
  if (is_dataless) return Definition(TableKind::dataless_table, keywords, text);

  const Tokens storage = clauses.first(find_clause(clauses, "COMMENT"));
  const std::size_t settings_index = find_clause(storage, "SETTINGS");
  ASSIGN_OR_RETURN(const std::string settings,
                   rewrite_settings(storage | std::views::drop(settings_index + 1)));
  Definition definition(
      TableKind::merge_tree, keywords,
      fmt::format("{}\nSETTINGS {}disk = ", get_text(storage.first(settings_index)), settings));
  definition.disk_offset_ = definition.clauses_.size();
  absl::StrAppend(&definition.clauses_, "\n", get_text(clauses.subspan(storage.size())));
  return definition;
}

std::string Definition::format_statement(const TableName& name, std::string_view uuid,
                                         std::string_view disk) const {
  std::string clauses = clauses_;
  if (kind_ == TableKind::merge_tree) clauses.insert(disk_offset_, quote_string(disk));
  return fmt::format("{} {} UUID {} {}", keywords_, name, quote_string(uuid), clauses);
}

}  // namespace blobpool::clickhouse
