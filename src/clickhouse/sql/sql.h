#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <vector>

#include "blobpool/result.h"

namespace blobpool::clickhouse {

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

/// Splits a statement that ClickHouse has formatted, so one without comments, into words, quoted
/// texts, bracketed groups and single punctuation characters. Each token is a view of `statement`.
/// Fails with `invalid_argument` if a quote or bracket is unbalanced.
Result<std::vector<std::string_view>> split_tokens(std::string_view statement);

}  // namespace blobpool::clickhouse
