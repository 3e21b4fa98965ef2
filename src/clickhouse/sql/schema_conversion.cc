#include "clickhouse/sql/schema_conversion.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>

#include "base/errors.h"
#include "clickhouse/sql/classifier.h"
#include "clickhouse/sql/script_lexer.h"
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kReplicatedWindow = "replicated_deduplication_window";
constexpr std::string_view kWindow = "non_replicated_deduplication_window";
// ClickHouse's long-standing default for kReplicatedWindow.
constexpr int kDefaultWindowSize = 1000;
constexpr auto kEnginesThatNeedDisk =
    std::to_array<std::string_view>({"Log", "TinyLog", "StripeLog", "Set", "Join"});

bool is_at_string(const ScriptLexer& lexer) { return lexer.peek_token().starts_with('\''); }

bool is_at_statement_end(const ScriptLexer& lexer) {
  return lexer.peek_token().empty() || lexer.is_at(";");
}

/// Whether the clauses of a table's engine end here. A column can have a keyword's name.
bool is_after_engine_clauses(ScriptLexer lexer) {
  if (is_at_statement_end(lexer)) return true;
  if (lexer.consume_keywords("COMMENT")) return is_at_string(lexer);
  if (lexer.consume_keywords("FORMAT")) {
    if (is_at_statement_end(lexer) || lexer.is_at_any({"ASC", "DESC"})) return false;
    lexer.read_token();
    return is_at_statement_end(lexer);
  }
  lexer.consume_any({"EMPTY", "CLONE", "POPULATE"});
  return lexer.consume_any({"AS", "DEFINER =", "SQL SECURITY", "PARALLEL WITH"});
}

bool is_at_settings(ScriptLexer lexer) {
  return lexer.consume_keywords("SETTINGS") && !lexer.read_token().empty() && lexer.is_at("=");
}

class ScriptConverter {
 public:
  ScriptConverter(std::string_view script, bool keeps_deduplication)
      : script_(script), keeps_deduplication_(keeps_deduplication) {}

  Result<ConvertedScript> convert_statements() &&;

 private:
  struct EngineSettings {
    /// The first setting's name, or else the empty text after the last clause.
    std::string_view insertion_point;
    /// The first token of each.
    std::map<std::string_view, std::string_view> values;

    [[nodiscard]] std::optional<std::string> find_value(std::string_view name) const {
      const auto entry = values.find(name);
      if (entry == values.end() || entry->second.empty()) return std::nullopt;
      return std::string(is_quote(entry->second.front()) ? strip_delimiters(entry->second)
                                                         : entry->second);
    }
  };

  void convert_statement();
  void skip_insert();
  void remove_cluster_clause(std::string_view previous_token);
  void convert_engine(bool is_temporary);
  void remove_keeper_arguments();
  [[nodiscard]] EngineSettings read_engine_settings(std::string_view previous_token) const;
  void add_setting(const EngineSettings& settings, const std::string& assignment);
  /// Replaces the text from `begin` to `end`. No two replacements overlap.
  void replace_text(const char* begin, const char* end, std::string replacement);
  void add_warning(std::string_view token, std::string_view message);

  std::string_view script_;
  bool keeps_deduplication_;
  ScriptLexer lexer_{script_};
  /// By offset: the size of the replaced text, and its replacement.
  std::map<std::size_t, std::pair<std::size_t, std::string>> replacements_;
  std::vector<std::string> warnings_;
  /// The number of the line at `counted_offset_`.
  std::size_t line_number_ = 1;
  std::size_t counted_offset_ = 0;
};

Result<ConvertedScript> ScriptConverter::convert_statements() && {
  if (script_.starts_with("\xFF\xFE") || script_.starts_with("\xFE\xFF"))
    return make_error(ErrorCode::invalid_argument, "the script is UTF-16; save it as UTF-8");
  // ClickHouse would take all that follows a line comment for part of it.
  if (script_.contains('\r') && !script_.contains('\n')) {
    return make_error(ErrorCode::invalid_argument,
                      "the script's lines end with CR alone; save it with LF or CRLF");
  }
  while (!lexer_.peek_token().empty()) {
    if (!lexer_.consume_keywords(";")) convert_statement();
  }
  if (const std::string_view text = lexer_.get_unclosed_text(); !text.empty()) {
    add_warning(text, "a quote is not closed");
    return make_error(ErrorCode::invalid_argument, "{}", warnings_.back());
  }
  ConvertedScript converted{.warnings = std::move(warnings_)};
  std::size_t offset = 0;
  for (const auto& [start, replacement] : replacements_) {
    BLOBPOOL_ASSERT(start >= offset);
    converted.text.append(script_.substr(offset, start - offset)).append(replacement.second);
    offset = start + replacement.first;
  }
  converted.text += script_.substr(offset);
  return converted;
}

void ScriptConverter::convert_statement() {
  const std::string_view first_token = lexer_.peek_token();
  if (lexer_.is_at("INSERT")) return skip_insert();
  if (lexer_.is_at_any({"SYSTEM SYNC REPLICA", "SYSTEM RESTART REPLICA", "SYSTEM DROP REPLICA"}))
    add_warning(first_token, "the statement fails, because no table is replicated; remove it");
  const bool is_local = is_at_server_object_statement(lexer_);
  const bool is_temporary = lexer_.is_at_any({"CREATE TEMPORARY", "CREATE OR REPLACE TEMPORARY"});
  const bool is_definition = lexer_.is_at_any({"CREATE", "ATTACH", "REPLACE"});
  // A query's JOIN can have a condition on a column named `cluster`.
  bool has_query = false;
  for (std::string_view previous_token; !is_at_statement_end(lexer_);) {
    const std::string_view token = lexer_.peek_token();
    has_query = (has_query || lexer_.is_at("SELECT")) && !lexer_.is_at_any({"PARALLEL WITH"});
    if (!has_query && !previous_token.empty() && lexer_.is_at_any({"ON CLUSTER"})) {
      if (is_local) add_warning(token, "it changes only one server; run it on each");
      remove_cluster_clause(previous_token);
      previous_token = {};
      continue;
    }
    if (token == kReplicatedWindow && keeps_deduplication_)
      replace_text(token.begin(), token.end(), std::string(kWindow));
    if (is_definition && !has_query && lexer_.consume_keywords("ENGINE")) {
      convert_engine(is_temporary);
      previous_token = token;
    } else {
      previous_token = lexer_.read_term();
    }
  }
}

void ScriptConverter::skip_insert() {
  while (!is_at_statement_end(lexer_) && !lexer_.is_at_any({"FORMAT", "VALUES"}))
    lexer_.read_term();
  if (!lexer_.consume_keywords("FORMAT") || lexer_.is_at("VALUES") || is_at_statement_end(lexer_)) {
    while (!is_at_statement_end(lexer_)) lexer_.read_token();
    return;
  }
  // As in clickhouse-client, inline data ends at an empty line.
  const std::string_view data(lexer_.peek_token().end(), script_.end());
  if (absl::StripLeadingAsciiWhitespace(data).starts_with(';')) {
    lexer_.read_token();
    return;
  }
  lexer_ =
      ScriptLexer(data.substr(std::min({data.find("\n\n"), data.find("\n\r\n"), data.size()})));
}

void ScriptConverter::remove_cluster_clause(std::string_view previous_token) {
  const char* begin = lexer_.peek_token().begin();
  while (begin > previous_token.end() && (begin[-1] == ' ' || begin[-1] == '\t')) --begin;
  lexer_.consume_keywords("ON CLUSTER");
  if (is_at_statement_end(lexer_)) return;
  std::string_view name = lexer_.read_token();
  // A macro or a template's variable, such as {cluster} or ${CLUSTER}.
  if (name == "$" && lexer_.is_at("{")) name = lexer_.read_token();
  for (int depth = name == "{" ? 1 : 0; depth > 0 && !is_at_statement_end(lexer_);) {
    name = lexer_.read_token();
    depth += static_cast<int>(name == "{") - static_cast<int>(name == "}");
  }
  const bool needs_space = name.end() != script_.end() && is_word_character(*name.end());
  replace_text(begin, name.end(), needs_space ? " " : "");
}

void ScriptConverter::convert_engine(bool is_temporary) {
  lexer_.consume_keywords("=");
  // A table can be named `engine`.
  if (is_at_statement_end(lexer_) || lexer_.is_at_any({"ENGINE", "ON"}) ||
      !is_word_character(lexer_.peek_token().front()))
    return;
  const std::string_view engine = lexer_.read_token();
  if (engine == "Replicated" || engine == "Shared") {
    // An Atomic database has neither the arguments nor the settings.
    std::string_view last_token = engine;
    while (!is_after_engine_clauses(lexer_)) last_token = lexer_.read_term();
    replace_text(engine.begin(), last_token.end(), "Atomic");
    return;
  }
  if (engine == "Distributed") {
    add_warning(engine,
                "every server has all rows of a pooled table, so a Distributed table returns them "
                "once for each shard of its cluster; give the cluster one shard");
  }
  const EngineSettings settings = read_engine_settings(engine);
  const std::string disk =
      settings.find_value("disk").value_or(settings.find_value("storage_policy").value_or(""));
  if (std::ranges::contains(kEnginesThatNeedDisk, engine) && disk.empty() && !is_temporary &&
      !is_false_literal(settings.find_value("persistent").value_or("1"))) {
    add_setting(settings, fmt::format("disk = '{}'", kPoolDiskName));
  }
  const bool is_replicated = engine.starts_with("Replicated") || engine.starts_with("Shared");
  if (!is_replicated || !engine.ends_with("MergeTree")) return;
  const std::string_view prefix = engine.starts_with("Shared") ? "Shared" : "Replicated";
  replace_text(engine.begin(), engine.begin() + prefix.size(), "");
  remove_keeper_arguments();
  if (!disk.empty() && disk != kPoolDiskName)
    add_warning(engine,
                "a table with another disk or storage_policy than 'blobpool' stays on one server");
  if (keeps_deduplication_ && !settings.values.contains(kReplicatedWindow) &&
      !settings.values.contains(kWindow)) {
    add_setting(settings, fmt::format("{} = {}", kWindow, kDefaultWindowSize));
  }
}

void ScriptConverter::remove_keeper_arguments() {
  ScriptLexer arguments = lexer_;
  if (!arguments.consume_keywords("(") || !is_at_string(arguments)) return;
  const std::string_view path = arguments.read_token();
  if (!arguments.consume_keywords(",") || !is_at_string(arguments)) return;
  const std::string_view replica = arguments.read_token();
  const bool has_more = arguments.consume_keywords(",") && !is_at_statement_end(arguments);
  replace_text(path.begin(), has_more ? arguments.peek_token().begin() : replica.end(), "");
}

ScriptConverter::EngineSettings ScriptConverter::read_engine_settings(
    std::string_view previous_token) const {
  ScriptLexer clauses = lexer_;
  while (!is_after_engine_clauses(clauses) && !is_at_settings(clauses))
    previous_token = clauses.read_term();
  if (!clauses.consume_keywords("SETTINGS")) return {previous_token.substr(previous_token.size())};
  EngineSettings settings{clauses.peek_token()};
  do {
    const std::string_view name = clauses.read_token();
    clauses.consume_keywords("=");
    settings.values[name] = clauses.peek_token();
    while (!is_after_engine_clauses(clauses) && !clauses.is_at(",")) clauses.read_term();
  } while (clauses.consume_keywords(","));
  return settings;
}

void ScriptConverter::add_setting(const EngineSettings& settings, const std::string& assignment) {
  const char* position = settings.insertion_point.begin();
  replace_text(position, position,
               settings.values.empty() ? " SETTINGS " + assignment : assignment + ", ");
}

void ScriptConverter::replace_text(const char* begin, const char* end, std::string replacement) {
  replacements_.try_emplace(begin - script_.begin(), end - begin, std::move(replacement));
}

void ScriptConverter::add_warning(std::string_view token, std::string_view message) {
  const std::size_t offset = token.begin() - script_.begin();
  line_number_ +=
      std::ranges::count(script_.substr(counted_offset_, offset - counted_offset_), '\n');
  counted_offset_ = offset;
  warnings_.push_back(fmt::format("line {}: {}", line_number_, message));
}

}  // namespace

Result<ConvertedScript> convert_script(std::string_view script, bool keeps_deduplication) {
  return ScriptConverter(script, keeps_deduplication).convert_statements();
}

}  // namespace blobpool::clickhouse
