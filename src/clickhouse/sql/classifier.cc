#include "clickhouse/sql/classifier.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <fmt/format.h>
#include <algorithm>
#include <ranges>

#include "clickhouse/sql/known_names.h"

namespace blobpool::clickhouse {
namespace {

/// The default is a placement in the pool.
struct Decision {
  Placement placement = Placement::pool;
  std::string reason;
};

template <typename... Arguments>
Decision make_local(fmt::format_string<Arguments...> reason, Arguments&&... arguments) {
  return {Placement::local, fmt::format(reason, std::forward<Arguments>(arguments)...)};
}

template <typename... Arguments>
Decision make_refusal(fmt::format_string<Arguments...> reason, Arguments&&... arguments) {
  return {Placement::refused, fmt::format(reason, std::forward<Arguments>(arguments)...)};
}

/// Returns nullopt if the definition names no disk or storage policy.
std::optional<Decision> classify_disk(const DefinitionSyntax& syntax) {
  for (const std::string_view name : {"disk", "storage_policy"}) {
    const std::optional<std::string_view> value = syntax.find_setting(name);
    if (!value) continue;
    if (*value == quote_string(kPoolDiskName)) return Decision();
    if (value->starts_with(fmt::format("'{}", kViewDiskPrefix))) {
      return make_refusal(
          "{}={} is a followed table's read-only disk; add ENGINE = ... SETTINGS disk = '{}'", name,
          *value, kPoolDiskName);
    }
    // The arguments of disk() can contain credentials.
    return make_local("it has {}={}", name, value->starts_with('\'') ? *value : "disk(...)");
  }
  return std::nullopt;
}

Decision classify_database(const DefinitionSyntax& syntax) {
  if (bypasses_mount(syntax)) {
    return make_refusal(
        "the mount would not have its tables' definitions; use ENGINE = Atomic SETTINGS disk = "
        "'{}' for a local database",
        kLocalDiskName);
  }
  if (is_external_database_engine(syntax.engine)) {
    return make_local("it has engine={}", syntax.engine);
  }
  if (syntax.engine != "Atomic") {
    return make_refusal("the pool stores no database with engine={}; use Atomic", syntax.engine);
  }
  for (const auto& [name, value] : syntax.settings) {
    if (name != "disk" && !(name == "lazy_load_tables" && is_false_literal(value))) {
      return make_refusal("the pool does not support setting={}", name);
    }
  }
  return classify_disk(syntax).value_or(Decision());
}

/// Whether a key of `projection`, which is a bracketed query, is a column's position.
bool has_positional_key(std::string_view projection) {
  const auto tokens = split_tokens(strip_delimiters(projection));
  if (!tokens) return false;
  const Tokens keys = Tokens(std::ranges::find(*tokens, "BY"), tokens->end()) | std::views::drop(1);
  return std::ranges::any_of(split_list(keys), [](Tokens key) {
    return std::ranges::all_of(get_text(key), absl::ascii_isdigit);
  });
}

// ALTER accepts such a projection with enable_positional_arguments_for_projections, but ClickHouse
// loads a table without that setting.
std::optional<std::string_view> find_positional_projection(const DefinitionSyntax& syntax) {
  const auto tokens = split_tokens(strip_delimiters(syntax.clauses.front().front()));
  if (!tokens) return std::nullopt;
  for (const Tokens element : split_list(*tokens)) {
    if (element.size() > 2 && element[0] == "PROJECTION" && has_positional_key(element[2])) {
      return element[1];
    }
  }
  return std::nullopt;
}

Decision classify_merge_tree(const DefinitionSyntax& syntax) {
  if (Decision disk = classify_disk(syntax).value_or(Decision());
      disk.placement != Placement::pool) {
    return disk;
  }
  if (std::string_view engine = syntax.engine; absl::ConsumePrefix(&engine, "Replicated")) {
    return make_refusal("the pool replicates tables itself; use engine={}", engine);
  }
  if (syntax.find_clause("ORDER").empty() && syntax.find_clause("PRIMARY").empty()) {
    return make_refusal("it has the deprecated MergeTree syntax; use PARTITION BY and ORDER BY");
  }
  if (const auto projection = find_positional_projection(syntax)) {
    return make_refusal("ClickHouse could not load projection={} again; name its key's columns",
                        *projection);
  }
  for (const DefinitionSyntax::Clause& clause : syntax.clauses) {
    if (!clause[0].starts_with('(') && !is_supported_clause(clause[0])) {
      return make_refusal("the pool does not support clause={}", clause[0]);
    }
  }
  for (const auto& [name, value] : syntax.settings) {
    if (!is_supported_merge_tree_setting(name)) {
      return make_refusal("the pool does not support setting={}", name);
    }
  }
  return {};
}

// These engines ignore the server's default storage policy.
Decision classify_file_table(const DefinitionSyntax& syntax) {
  if (syntax.engine == "File" || syntax.engine == "EmbeddedRocksDB") {
    // The second argument of both is a path.
    if (syntax.engine_arguments.size() > 1) return make_local("it has engine={}", syntax.engine);
    return make_refusal(
        "engine={} would have its rows only on the local disk; give it a path, or use a database "
        "with SETTINGS disk = '{}'",
        syntax.engine, kLocalDiskName);
  }
  if (is_false_literal(syntax.find_setting("persistent").value_or("1"))) {
    return classify_disk(syntax).transform([](const Decision& disk) { return disk.placement; }) ==
                   Placement::pool
               ? make_refusal("with persistent=0 it stores no rows in the pool; omit the disk")
               : make_local("it has persistent=0");
  }
  Decision disk = classify_disk(syntax).value_or(make_refusal(
      "engine={} would have its rows only on the local disk; add SETTINGS disk = '{}', or "
      "'default' for a local table",
      syntax.engine, kPoolDiskName));
  for (const auto& [name, value] : syntax.settings) {
    if (disk.placement == Placement::pool && !is_supported_file_engine_setting(name)) {
      return make_refusal("the pool does not support setting={}", name);
    }
  }
  return disk;
}

Decision classify_dataless_table(const DefinitionSyntax& syntax) {
  if (syntax.find_setting("kafka_keeper_path"))
    return make_local("its kafka_replica_name identifies one server");
  // Distributed(CLUSTER, DATABASE, TABLE, SHARDING_KEY, POLICY) queues its inserts on that policy.
  constexpr std::size_t kPolicyIndex = 4;
  if (syntax.engine != "Distributed" || syntax.engine_arguments.size() <= kPolicyIndex) return {};
  const std::string_view policy = syntax.engine_arguments[kPolicyIndex];
  if (policy == quote_string(kPoolDiskName)) {
    return make_refusal("the pool cannot store the queue of a Distributed table; omit policy={}",
                        policy);
  }
  return policy == "'default'" ? Decision() : make_local("it has policy={}", policy);
}

Decision classify_table(const DefinitionSyntax& syntax) {
  switch (get_engine_kind(syntax.engine)) {
    case TableKind::merge_tree:
      return classify_merge_tree(syntax);
    case TableKind::file_table:
      return classify_file_table(syntax);
    case TableKind::dataless_table:
      return classify_dataless_table(syntax);
    default:
      if (is_external_table_engine(syntax.engine)) {
        return make_local("it has engine={}", syntax.engine);
      }
      return make_refusal(
          "the pool does not support engine={}; use a database with SETTINGS disk = '{}'",
          syntax.engine, kLocalDiskName);
  }
}

std::pair<TableKind, Decision> classify_object(const DefinitionSyntax& syntax) {
  // The keywords start with ATTACH or CREATE.
  const std::string_view object = syntax.keywords.substr(syntax.keywords.find(' ') + 1);
  if (object == "DATABASE") return {TableKind::database, classify_database(syntax)};
  if (syntax.uuid.empty()) return {TableKind::other, make_local("its database is not Atomic")};
  if (object == "DICTIONARY") return {TableKind::dictionary, {}};
  if (object == "VIEW" || object == "MATERIALIZED VIEW") {
    return {TableKind::view, syntax.engine.empty() ? Decision() : classify_table(syntax)};
  }
  if (object != "TABLE") {
    return {TableKind::other, make_refusal("the pool does not support a {}", object)};
  }
  if (syntax.engine.empty()) return {TableKind::other, make_local("it reads a table function")};
  return {get_engine_kind(syntax.engine), classify_table(syntax)};
}

}  // namespace

bool bypasses_mount(const DefinitionSyntax& syntax) {
  if (!syntax.keywords.ends_with("DATABASE") || is_external_database_engine(syntax.engine))
    return false;
  const std::optional<std::string_view> disk = syntax.find_setting("disk");
  return syntax.engine == "Memory" ||
         (disk && *disk != quote_string(kPoolDiskName) && *disk != quote_string(kLocalDiskName));
}

Classification classify_definition(const DefinitionSyntax& syntax) {
  auto [kind, decision] = classify_object(syntax);
  return {decision.placement, kind, std::string(syntax.uuid), std::move(decision.reason)};
}

Classification classify_definition(std::string_view statement) {
  const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(statement);
  if (syntax) return classify_definition(*syntax);
  return {.placement = Placement::refused, .reason = syntax.error().message};
}

}  // namespace blobpool::clickhouse
