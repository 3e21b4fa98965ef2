#include "sql_endpoint/statement.h"

#include <algorithm>

#include "base/errors.h"
#include "clickhouse/sql/script_lexer.h"

namespace blobpool::sql_endpoint {
namespace {

using Keywords = clickhouse::ScriptLexer::Alternatives;

std::unexpected<Error> make_session_error() {
  return make_error(ErrorCode::invalid_argument,
                    "a session's state is on one server, and the next request can reach another; "
                    "pass settings and the database as parameters of each request, and put "
                    "EXECUTE AS before each statement");
}

class StatementParser {
 public:
  StatementParser(clickhouse::ScriptLexer lexer, const http::QueryParameters& parameters)
      : lexer_(lexer), parameters_(parameters) {}

  Result<Statement> parse_statement() &&;

 private:
  bool consume_any(Keywords alternatives) { return lexer_.consume_any(alternatives); }
  [[nodiscard]] bool is_at_any(Keywords alternatives) const {
    return lexer_.is_at_any(alternatives);
  }
  [[nodiscard]] bool is_at_end() const { return lexer_.peek_token().empty(); }
  [[nodiscard]] StatementParser make_lookahead() const { return {lexer_, parameters_}; }
  /// Reads up to and including the first of `alternatives`.
  void skip_past(Keywords alternatives) {
    while (!is_at_end() && !consume_any(alternatives)) lexer_.read_token();
  }

  [[nodiscard]] Status check_server_state() const;
  void parse_command();
  void parse_query();
  void parse_insert();
  void parse_creation();
  void parse_change();
  void parse_rename();
  void parse_system_command();
  Status parse_mutation_filter();
  /// Reads the next name as the only table of a statement of `kind`.
  void parse_subject(StatementKind kind);
  void parse_database(StatementKind kind);
  /// Reads to the end of the statement, or to the data of an INSERT.
  Status scan_clauses();
  void parse_consistency_value();
  void add_dependency();
  std::optional<std::string> read_identifier();
  std::optional<TableName> read_table_name();

  clickhouse::ScriptLexer lexer_;
  const http::QueryParameters& parameters_;
  Statement statement_;
};

Result<Statement> StatementParser::parse_statement() && {
  const bool has_other_user = consume_any({"EXECUTE AS"});
  if (has_other_user) {
    lexer_.read_token();
    if (consume_any({"@"})) lexer_.read_token();
  }
  RETURN_IF_ERROR(check_server_state());
  if (consume_any({"KILL MUTATION"})) {
    RETURN_IF_ERROR(parse_mutation_filter());
  } else {
    parse_command();
  }
  // Without a statement, EXECUTE AS changes the user of the session.
  if (has_other_user && statement_.kind == StatementKind::local) return make_session_error();
  RETURN_IF_ERROR(scan_clauses());
  return std::move(statement_);
}

Status StatementParser::check_server_state() const {
  if (is_at_any({"SET", "USE", "BEGIN", "START TRANSACTION", "CREATE TEMPORARY",
                 "CREATE OR REPLACE TEMPORARY"})) {
    return make_session_error();
  }
  if (clickhouse::is_at_server_object_statement(lexer_)) {
    return make_error(ErrorCode::invalid_argument,
                      "users, grants, functions and named collections belong to one server; send "
                      "the statement directly to every server's ClickHouse");
  }
  return {};
}

void StatementParser::parse_command() {
  if (consume_any({"INSERT INTO"})) {
    parse_insert();
  } else if (consume_any({"CREATE OR REPLACE", "CREATE", "REPLACE", "RESTORE"})) {
    parse_creation();
  } else if (consume_any({"DELETE FROM", "UPDATE"})) {
    parse_subject(StatementKind::write);
  } else if (consume_any({"ALTER", "OPTIMIZE", "TRUNCATE", "DROP", "UNDROP", "DETACH", "ATTACH",
                          "BACKUP"})) {
    parse_change();
  } else if (consume_any({"RENAME", "EXCHANGE"})) {
    parse_rename();
  } else if (consume_any({"SYSTEM"})) {
    parse_system_command();
  } else {
    parse_query();
  }
}

void StatementParser::parse_query() {
  if (consume_any({"DESCRIBE", "DESC", "EXISTS", "SHOW CREATE"}) ||
      (is_at_any({"SHOW TABLE", "SHOW VIEW", "SHOW DICTIONARY"}) && consume_any({"SHOW"}))) {
    statement_.kind = StatementKind::query;
    statement_.is_consistent = is_at_any({"DATABASE"});
    if (is_at_any({"DATABASE", "SELECT", "WITH", "TEMPORARY"})) return;
    consume_any({"TABLE", "VIEW", "DICTIONARY"});
    const std::optional<TableName> name = read_table_name();
    if (!name || is_at_any({"("})) return;
    statement_.kind = StatementKind::description;
    statement_.tables = {*name};
  } else if (is_at_any({"SELECT", "WITH", "FROM", "(", "EXPLAIN", "SHOW", "CHECK"})) {
    statement_.kind = StatementKind::query;
    statement_.is_consistent = consume_any(
        {"SHOW TABLES", "SHOW FULL", "SHOW DATABASES", "SHOW DICTIONARIES", "SHOW COLUMNS"});
    if (!consume_any({"WITH"})) return;
    // A common table expression can precede INSERT.
    StatementParser rest = make_lookahead();
    while (!rest.is_at_end() && !rest.is_at_any({"SELECT", "INSERT INTO"})) rest.lexer_.read_term();
    // INSERT can follow the end of an incomplete text, so the statement must not be repeated.
    if (rest.is_at_end()) statement_.kind = StatementKind::local;
    if (!rest.consume_any({"INSERT INTO"})) return;
    lexer_ = rest.lexer_;
    parse_insert();
  }
}

void StatementParser::parse_insert() {
  statement_.is_insert = true;
  statement_.kind = StatementKind::local;
  consume_any({"TABLE"});
  if (!consume_any({"FUNCTION"})) parse_subject(StatementKind::write);
}

void StatementParser::parse_creation() {
  statement_.is_consistent = true;
  if (consume_any({"DATABASE"})) return parse_database(StatementKind::creation);
  if (consume_any({"INDEX", "UNIQUE INDEX"})) {
    skip_past({"ON"});
    return parse_subject(StatementKind::write);
  }
  // DEFINER and SQL SECURITY can precede the kind of a view.
  while (!is_at_end() && !consume_any({"TABLE", "VIEW", "DICTIONARY"})) {
    statement_.is_materialized_view |= lexer_.is_at("MATERIALIZED");
    lexer_.read_token();
  }
  parse_subject(StatementKind::creation);
  if (!statement_.is_materialized_view) {
    if (consume_any({"AS", "CLONE AS"}) && !is_at_any({"SELECT", "WITH"})) add_dependency();
    return;
  }
  StatementParser rest = make_lookahead();
  while (!rest.is_at_end() && !rest.is_at_any({"AS", "ENGINE", "("}) && !rest.consume_any({"TO"}))
    rest.lexer_.read_token();
  if (!rest.is_at_any({"AS", "ENGINE"})) {
    if (const auto target = rest.read_table_name()) statement_.dependencies.push_back(*target);
  }
}

void StatementParser::parse_change() {
  if (consume_any({"DATABASE", "ALL TABLES FROM", "TABLES FROM"}))
    return parse_database(StatementKind::database_write);
  if (consume_any({"INDEX"})) skip_past({"ON"});
  if (consume_any({"TEMPORARY"})) return;
  consume_any({"TABLE", "VIEW", "MATERIALIZED VIEW", "DICTIONARY"});
  parse_subject(StatementKind::write);
  while (!statement_.tables.empty() && consume_any({","})) {
    consume_any({"TABLE"});
    if (const auto name = read_table_name()) statement_.tables.push_back(*name);
  }
}

void StatementParser::parse_rename() {
  if (consume_any({"DATABASE"})) return parse_database(StatementKind::database_write);
  consume_any({"TABLES", "TABLE", "DICTIONARIES", "DICTIONARY"});
  // The new name can be in a database that another server has created.
  statement_.is_consistent = true;
  std::vector<TableName> new_names;
  do {
    consume_any({"IF EXISTS"});
    const std::optional<TableName> source = read_table_name();
    const bool is_exchange = consume_any({"AND"});
    if (!source || (!is_exchange && !consume_any({"TO"}))) return;
    statement_.kind = StatementKind::write;
    if (!std::ranges::contains(new_names, *source)) statement_.tables.push_back(*source);
    if (const auto target = read_table_name())
      (is_exchange ? statement_.tables : new_names).push_back(*target);
  } while (consume_any({","}));
}

void StatementParser::parse_system_command() {
  // Each server has its own copy of a dictionary's rows, and of a query's result.
  statement_.is_broadcast = consume_any(
      {"RELOAD DICTIONARY", "RELOAD DICTIONARIES", "DROP QUERY CACHE", "CLEAR QUERY CACHE"});
  if (statement_.is_broadcast) return;
  if (!consume_any({"STOP", "START", "REFRESH", "WAIT", "CANCEL", "PAUSE"})) return;
  // A follower's agent controls the cleanup of its tables.
  const bool is_cleanup = is_at_any({"CLEANUP"});
  if (!consume_any({"MERGES", "TTL MERGES", "MOVES", "CLEANUP", "VIEW", "VIEWS"})) return;
  // ON begins a clause for a cluster or a volume.
  if (!is_at_any({"ON"})) parse_subject(StatementKind::write);
  statement_.is_broadcast = statement_.tables.empty() && !is_cleanup;
}

// On any other server than the table's writer, the statement would succeed without an effect.
Status StatementParser::parse_mutation_filter() {
  skip_past({"WHERE"});
  TableName name;
  while (!is_at_end() && !is_at_any({"OR"})) {
    const bool is_database = is_at_any({"DATABASE ="});
    if (consume_any({"DATABASE =", "TABLE ="}) && lexer_.peek_token().starts_with('\''))
      (is_database ? name.database : name.table) =
          clickhouse::parse_identifier(lexer_.read_token());
    while (!is_at_end() && !is_at_any({"OR"}) && !consume_any({"AND"})) lexer_.read_term();
  }
  if (!is_at_end() || name.database.empty() || name.table.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "a mutation runs on its table's writer, so the condition of KILL MUTATION "
                      "must include database = '...' AND table = '...'");
  }
  statement_.kind = StatementKind::write;
  statement_.tables = {std::move(name)};
  return {};
}

void StatementParser::parse_subject(StatementKind kind) {
  consume_any({"IF NOT EXISTS", "IF EXISTS"});
  consume_any({"IF EMPTY"});
  if (const std::optional<TableName> name = read_table_name()) {
    statement_.kind = kind;
    statement_.tables = {*name};
  }
}

void StatementParser::parse_database(StatementKind kind) {
  consume_any({"IF NOT EXISTS", "IF EXISTS"});
  if (const std::optional<std::string> name = read_identifier()) {
    statement_.kind = kind;
    statement_.tables = {{*name, ""}};
    statement_.is_consistent = true;
  }
}

Status StatementParser::scan_clauses() {
  const bool is_stored = statement_.kind == StatementKind::creation;
  bool has_select = false;
  bool is_in_settings = false;
  while (!is_at_end() && !is_at_any({";"})) {
    if (statement_.is_insert && !has_select && is_at_any({"("})) {
      // A column can be named `format`.
      if (!is_at_any({"( SELECT", "( WITH", "( ("})) lexer_.read_term();
    }
    // The data can look like any token. Of the SELECTs, only one from input() is followed by data.
    if (statement_.is_insert && is_at_any({"VALUES", "FORMAT"}) && !has_select) break;
    // A query can have a column named `parallel` before WITH FILL or WITH TOTALS.
    if (consume_any({"PARALLEL WITH"})) {
      if (is_at_any({"FILL", "TOTALS", "ROLLUP", "CUBE", "TIES"})) continue;
      return make_error(ErrorCode::invalid_argument,
                        "the statements of PARALLEL WITH can need different servers; send each "
                        "in a request of its own");
    }
    if (consume_any({"SELECT"}) || (statement_.is_insert && consume_any({"WITH"}))) {
      has_select = true;
      is_in_settings = false;
      statement_.is_consistent |= !statement_.is_repeatable();
    } else if (consume_any({"FROM"})) {
      statement_.is_consistent |= !statement_.is_repeatable();
      if (statement_.is_insert && is_at_any({"INPUT ("})) break;
      if (is_stored) add_dependency();
    } else if (consume_any({"IN"})) {
      // A table's name can follow.
      statement_.is_consistent |=
          !statement_.is_repeatable() && !is_at_any({"(", "[", "PARTITION"});
    } else if (consume_any({"SETTINGS"})) {
      is_in_settings = !is_stored;
    } else if (lexer_.read_token() == kConsistencySetting && is_in_settings && consume_any({"="})) {
      parse_consistency_value();
    }
  }
  return {};
}

void StatementParser::parse_consistency_value() {
  const std::string_view value = lexer_.read_token();
  if (value.empty() || value == "{" || clickhouse::is_false_literal(value)) return;
  statement_.is_consistent = true;
  statement_.consistency_values.push_back(value);
}

void StatementParser::add_dependency() {
  if (const std::optional<TableName> name = read_table_name(); name && !is_at_any({"("}))
    statement_.dependencies.push_back(*name);
}

std::optional<std::string> StatementParser::read_identifier() {
  if (is_at_end()) return std::nullopt;
  if (consume_any({"{"})) {
    const std::string name = fmt::format("param_{}", lexer_.read_token());
    const auto parameter =
        std::ranges::find(parameters_, name, &http::QueryParameters::value_type::first);
    if (parameter == parameters_.end() || !consume_any({": IDENTIFIER }"})) return std::nullopt;
    return parameter->second;
  }
  const char first = lexer_.peek_token().front();
  if (!clickhouse::is_word_character(first) && first != '`' && first != '"') return std::nullopt;
  return clickhouse::parse_identifier(lexer_.read_token());
}

std::optional<TableName> StatementParser::read_table_name() {
  const std::optional<std::string> first = read_identifier();
  if (!first) return std::nullopt;
  if (!consume_any({"."})) return TableName{"", *first};
  return read_identifier().transform(
      [&](std::string table) { return TableName{*first, std::move(table)}; });
}

}  // namespace

Result<Statement> parse_statement(std::string_view text, const http::QueryParameters& parameters) {
  return StatementParser(clickhouse::ScriptLexer(text), parameters).parse_statement();
}

}  // namespace blobpool::sql_endpoint
