#include "clickhouse/sql/definition_syntax.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/errors.h"

namespace blobpool::clickhouse {
namespace {

constexpr auto kObjectKeywords =
    std::to_array<std::string_view>({"DATABASE", "DICTIONARY", "TABLE", "VIEW"});

/// `tokens` do not start their statement.
std::vector<DefinitionSyntax::Clause> split_clauses(Tokens tokens) {
  std::vector<DefinitionSyntax::Clause> clauses;
  for (const std::string_view token : tokens) {
    const bool starts_clause =
        clauses.empty() || *std::prev(token.begin()) == '\n' || clauses.back()[0].starts_with('(');
    if (starts_clause && token == "AS") break;
    if (starts_clause) clauses.emplace_back();
    clauses.back().push_back(token);
  }
  return clauses;
}

}  // namespace

Result<DefinitionSyntax> DefinitionSyntax::parse(std::string_view statement) {
  ASSIGN_OR_RETURN(const std::vector<std::string_view> tokens, split_tokens(statement));
  const auto object = std::ranges::find_first_of(tokens, kObjectKeywords);
  if (tokens.end() - object <= 2) {
    return make_error(ErrorCode::invalid_argument, "the statement is no definition");
  }
  DefinitionSyntax syntax{.keywords = get_text({tokens.begin(), object + 1})};
  Tokens body(object + 2, tokens.end());
  if (body.size() >= 2 && body[0] == "UUID") {
    syntax.uuid = strip_delimiters(body[1]);
    body = body.subspan(2);
  }
  syntax.body = get_text(body);
  syntax.clauses = split_clauses(body);

  // ENGINE = NAME (ARGUMENTS)
  const Tokens engine = syntax.find_clause("ENGINE");
  if (engine.size() > 2) syntax.engine = strip_delimiters(engine[2]);
  if (engine.size() > 3) {
    ASSIGN_OR_RETURN(const auto arguments, split_tokens(strip_delimiters(engine[3])));
    for (const Tokens argument : split_list(arguments)) {
      syntax.engine_arguments.push_back(get_text(argument));
    }
  }
  for (const Tokens setting : split_list(syntax.find_clause("SETTINGS") | std::views::drop(1))) {
    // A name without a value enables the setting.
    syntax.settings.emplace_back(setting[0],
                                 setting.size() > 2 ? get_text(setting.subspan(2)) : "1");
  }
  return syntax;
}

Tokens DefinitionSyntax::find_clause(std::string_view keyword) const {
  const auto clause = std::ranges::find_if(
      clauses, [&](const Clause& candidate) { return candidate.front() == keyword; });
  return clause == clauses.end() ? Tokens() : Tokens(*clause);
}

std::optional<std::string_view> DefinitionSyntax::find_setting(std::string_view name) const {
  // The Log engines apply the first value of a repeated setting, and all others the last.
  const auto match = engine.ends_with("Log")
                         ? std::ranges::find(settings, name, &Setting::name)
                         : std::ranges::find_last(settings, name, &Setting::name).begin();
  return match == settings.end() ? std::nullopt : std::optional(match->value);
}

std::string extract_structure(std::string_view statement) {
  const DefinitionSyntax::Clause no_tokens;
  DefinitionSyntax::Clause tokens;
  for (const std::string_view token : split_tokens(statement).value_or(no_tokens)) {
    if (token == "SETTINGS") break;
    // The list of columns has comments too.
    tokens.append_range(
        split_tokens(token.starts_with('(') ? strip_delimiters(token) : token).value_or(no_tokens));
  }
  std::string structure;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    if (tokens[index] == "COMMENT") {
      ++index;
    } else {
      structure.append(tokens[index]).push_back(' ');
    }
  }
  return structure;
}

}  // namespace blobpool::clickhouse
