#include "clickhouse/agent/definition.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/errors.h"
#include "clickhouse/sql/known_names.h"
#include "clickhouse/sql/view_links.h"

namespace blobpool::clickhouse {
namespace {

/// These replace the writer's settings.
constexpr auto kFollowerSettings = std::to_array<DefinitionSyntax::Setting>({
    // The deduplication log needs a writable disk.
    {"non_replicated_deduplication_window", "0"},
    // A periodic refresh would race with the agent's.
    {"refresh_parts_interval", "0"},
    // A part that cannot be read fails the table's load.
    {"max_suspicious_broken_parts", "0"},
    // The search would visit every view disk.
    {"search_orphaned_parts_disks", "'none'"},
    // SYSTEM START CLEANUP would deactivate such parts, on a read-only disk too.
    {"remove_empty_parts", "0"},
    {"remove_unused_patch_parts", "0"},
    // The load of a part must read only the files that the agent has verified.
    {"primary_key_lazy_load", "1"},
    {"old_parts_lifetime", "0"},
});

// With optimize_using_constraints, ClickHouse takes the expression for true in every query.
constexpr std::string_view kReadOnlyConstraint =
    "table_is_written_by_another_member CHECK ignore('table_is_written_by_another_member')";

/// A follower's disk has no destination of a TTL move, so each one gets IF EXISTS.
std::string rewrite_ttl(Tokens clause) {
  std::string text(get_text(clause));
  for (std::size_t index = clause.size() - 1; index >= 2; --index) {
    if (clause[index - 2] == "TO" &&
        (clause[index - 1] == "DISK" || clause[index - 1] == "VOLUME") && clause[index] != "IF") {
      text.insert(clause[index].data() - clause.front().data(), "IF EXISTS ");
    }
  }
  return text;
}

/// Returns the clauses whose first token satisfies `predicate`, each with a final line break.
std::string join_clauses(const DefinitionSyntax& syntax, const auto& predicate) {
  std::string text;
  for (const DefinitionSyntax::Clause& clause : syntax.clauses) {
    if (!predicate(clause.front())) continue;
    text += clause.front() == "TTL" ? rewrite_ttl(clause) : std::string(get_text(clause));
    text += '\n';
  }
  return text;
}

/// Returns the settings of a follower, each with a final comma.
std::string rewrite_settings(const DefinitionSyntax& syntax, TableKind kind) {
  std::string result;
  for (const auto& [name, value] : syntax.settings) {
    if (name == "disk" || name == "storage_policy") continue;
    if (!std::ranges::contains(kFollowerSettings, name, &DefinitionSyntax::Setting::name)) {
      absl::StrAppend(&result, name, " = ", value, ", ");
    }
  }
  if (kind != TableKind::merge_tree) return result;
  for (const auto& [name, value] : kFollowerSettings) {
    absl::StrAppend(&result, name, " = ", value, ", ");
  }
  return result;
}

std::string find_view_target(const DefinitionSyntax& syntax, std::string_view database) {
  if (!syntax.engine.empty() || syntax.clauses.empty()) {
    return format_as(TableName{std::string(database), absl::StrCat(".inner_id.", syntax.uuid)});
  }
  // TO is a clause of its own, or the end of the REFRESH clause.
  const DefinitionSyntax::Clause& clause = syntax.clauses.front();
  return std::string(
      get_text(Tokens(std::ranges::find(clause, "TO"), clause.end()) | std::views::drop(1)));
}

std::string rewrite_materialized_view(const DefinitionSyntax& syntax, std::string_view database,
                                      const std::optional<TableName>& source) {
  const std::string clauses = join_clauses(syntax, [](std::string_view first) {
    return first.starts_with('(') || first == "DEFINER" || first == "SQL" || first == "COMMENT";
  });
  return fmt::format("TO {}\n{}AS SELECT {}", find_view_target(syntax, database), clauses,
                     source ? fmt::format("throwIf(1) FROM {}", *source) : "1");
}

/// Otherwise a query of the view runs with the grants of its definer, or without any check.
bool uses_reader_grants(const DefinitionSyntax& syntax) {
  return syntax.find_clause("DEFINER").empty() && syntax.find_clause("SQL").empty();
}

/// A reload creates the dictionary in the scratch database, where ClickHouse would look for a
/// source table without `DB`.
std::string qualify_dictionary_source(const DefinitionSyntax& syntax, std::string_view database) {
  std::string body(syntax.body);
  const auto split_arguments = [](Tokens call) {
    return split_tokens(call.size() == 2 ? strip_delimiters(call[1]) : "")
        .value_or(DefinitionSyntax::Clause());
  };
  const DefinitionSyntax::Clause source = split_arguments(syntax.find_clause("SOURCE"));
  const DefinitionSyntax::Clause parameters = split_arguments(source);
  const auto has_key = [&](std::string_view key) { return std::ranges::contains(parameters, key); };
  // NAME selects a named collection, which has the database.
  if (has_key("TABLE") && source.front() == "CLICKHOUSE" && !has_key("DB") && !has_key("NAME")) {
    body.insert(parameters.front().data() - syntax.body.data(),
                fmt::format("DB {} ", quote_string(database)));
  }
  return body;
}

/// `clauses` starts with the column list of `syntax`.
void add_constraint(std::string& clauses, const DefinitionSyntax& syntax,
                    std::string_view constraint) {
  const std::size_t column_list_end = syntax.clauses.front().front().size() - 1;
  clauses.insert(column_list_end, absl::StrCat(", CONSTRAINT ", constraint));
}

}  // namespace

SourceKind classify_followed_source(std::string_view statement) {
  const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(statement);
  if (!syntax) return SourceKind::absent;
  const Classification classification = classify_definition(*syntax);
  if (classification.placement != Placement::pool) return SourceKind::absent;
  return has_view_disk(classification.kind) || is_view_source_engine(syntax->engine)
             ? SourceKind::read_only
             : SourceKind::writable;
}

Result<Definition> Definition::parse(std::string_view statement, std::string_view database,
                                     SourceKind source_kind) {
  const std::string text = qualify_alias_target(std::string(statement), database);
  ASSIGN_OR_RETURN(const DefinitionSyntax syntax, DefinitionSyntax::parse(text));
  const Classification classification = classify_definition(syntax);
  if (classification.placement != Placement::pool) {
    return make_error(ErrorCode::unsupported, "the table is local to its writer: {}",
                      classification.reason);
  }
  Definition definition(classification.kind, syntax.keywords, std::string(syntax.body));
  std::string& clauses = definition.clauses_;
  if (classification.kind == TableKind::dictionary) {
    definition.keywords_ = "CREATE DICTIONARY";
    clauses = qualify_dictionary_source(syntax, database);
  } else if (const std::optional<ViewLinks> links = parse_view_links(text, database)) {
    std::optional<TableName> source = links->source;
    const bool is_followed =
        source_kind == SourceKind::read_only || source_kind == SourceKind::writable;
    if (!is_followed && !uses_reader_grants(syntax)) source.reset();
    if (source && source_kind == SourceKind::local) {
      return make_error(ErrorCode::unsupported,
                        "the materialized view cannot require the grant on its source={}, because "
                        "this server has its own table of that name; query its target={}",
                        *source, links->target);
    }
    clauses = rewrite_materialized_view(syntax, database, source);
  } else if (classification.kind == TableKind::view && !clauses.starts_with('(')) {
    // A parameterized view has no column list, without which ATTACH accepts no definition.
    definition.keywords_ = "CREATE VIEW";
  } else if (syntax.engine == "Null") {
    // Only the writer runs the table's materialized views, so a follower would discard the rows.
    add_constraint(clauses, syntax, kReadOnlyConstraint);
  } else if (syntax.engine == "Kafka") {
    // A second consumer would be assigned partitions whose rows it cannot store.
    definition.keywords_ = "ATTACH VIEW";
    clauses = absl::StrCat(syntax.clauses.front().front(),
                           "\nAS SELECT 1 WHERE throwIf(1, 'only its writer reads a Kafka table')");
  } else if (syntax.engine == "Distributed") {
    // A background insert's rows would wait in a local directory that the next reload abandons.
    add_constraint(clauses, syntax,
                   "insert_must_not_be_queued CHECK getSetting('distributed_foreground_insert')");
  } else if (has_view_disk(classification.kind)) {
    clauses = join_clauses(
        syntax, [](std::string_view first) { return first != "SETTINGS" && first != "COMMENT"; });
    // Set and Join add an INSERT's rows to their memory before they write them.
    if (classification.kind == TableKind::file_table) {
      add_constraint(clauses, syntax, kReadOnlyConstraint);
    }
    absl::StrAppend(&clauses, "SETTINGS ", rewrite_settings(syntax, classification.kind),
                    "disk = ");
    definition.disk_offset_ = clauses.size();
    absl::StrAppend(&clauses, "\n", get_text(syntax.find_clause("COMMENT")));
  }
  return definition;
}

std::string Definition::format_statement(const TableName& name, std::string_view uuid,
                                         std::string_view disk) const {
  std::string clauses = clauses_;
  if (has_view_disk(kind_)) clauses.insert(disk_offset_, quote_string(disk));
  return fmt::format("{} {} UUID {} {}", keywords_, name, quote_string(uuid), clauses);
}

}  // namespace blobpool::clickhouse
