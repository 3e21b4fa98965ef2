#pragma once

#include <compare>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::clickhouse {

/// Identifies the statements of the member in system.processes.
inline constexpr std::string_view kOwnStatementPrefix = "/* blobpool */ ";
/// For the member's statements, which repeat what ClickHouse has already allowed a client.
inline constexpr std::string_view kDdlSettings =
    "SETTINGS check_table_dependencies = 0, check_referential_table_dependencies = 0, "
    "max_table_size_to_drop = 0";

/// Both accept any bytes.
std::string quote_identifier(std::string_view name);
std::string quote_string(std::string_view text);

struct TableName {
  std::string database;
  std::string table;

  friend auto operator<=>(const TableName&, const TableName&) = default;
};

/// Lets fmt print a TableName as quoted SQL.
std::string format_as(const TableName& name);

bool is_quote(char character);
bool is_word_character(char character);
/// Returns the end of the word, quoted text or single character at `offset`. It is past the end of
/// `text` if a quote is not closed.
std::size_t find_lexeme_end(std::string_view text, std::size_t offset);

/// Splits a statement that ClickHouse has formatted, so one without comments, into words, quoted
/// texts, bracketed groups and single punctuation characters. Each token is a view of `statement`.
/// Fails with `invalid_argument` if a quote or bracket is unbalanced.
Result<std::vector<std::string_view>> split_tokens(std::string_view statement);
/// The same, but each bracket is a token of its own.
std::vector<std::string_view> split_lexemes(std::string_view text);

using Tokens = std::span<const std::string_view>;

/// Splits `tokens` at the commas, and omits empty elements.
std::vector<Tokens> split_list(Tokens tokens);
/// Returns the statement's text from the first of `tokens` to the last.
std::string_view get_text(Tokens tokens);
/// Removes the quotes or brackets of `token`, if it has any. Escape sequences stay.
std::string_view strip_delimiters(std::string_view token);
/// Removes the quotes and the escape sequences of a name or a string literal.
std::string parse_identifier(std::string_view token);
/// Whether ClickHouse reads the setting value `literal` as false.
bool is_false_literal(std::string_view literal);

}  // namespace blobpool::clickhouse
