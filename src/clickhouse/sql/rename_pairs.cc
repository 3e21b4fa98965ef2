#include "clickhouse/sql/rename_pairs.h"

namespace blobpool::clickhouse {

std::optional<TableName> consume_table_name(Tokens& tokens, std::string_view database) {
  if (tokens.empty()) return std::nullopt;
  const bool is_qualified = tokens.size() > 2 && tokens[1] == ".";
  TableName name{is_qualified ? parse_identifier(tokens[0]) : std::string(database),
                 parse_identifier(tokens[is_qualified ? 2 : 0])};
  tokens = tokens.subspan(is_qualified ? 3 : 1);
  return name;
}

std::vector<RenamePair> parse_rename_pairs(std::string_view statement, std::string_view database) {
  const auto tokens = split_tokens(statement);
  if (!tokens || tokens->size() < 2 ||
      (tokens->front() != "RENAME" && tokens->front() != "EXCHANGE"))
    return {};
  const std::string_view separator = tokens->front() == "RENAME" ? "TO" : "AND";
  std::vector<RenamePair> pairs;
  for (Tokens rest : split_list(Tokens(*tokens).subspan(2))) {
    const bool has_if_exists = rest.size() > 2 && rest[0] == "IF" && rest[1] == "EXISTS";
    if (has_if_exists) rest = rest.subspan(2);
    const std::optional<TableName> source = consume_table_name(rest, database);
    if (!source || rest.empty() || rest.front() != separator) return {};
    rest = rest.subspan(1);
    const std::optional<TableName> target = consume_table_name(rest, database);
    if (!target) return {};
    pairs.push_back({*source, *target, has_if_exists});
    if (rest.empty()) continue;
    if (rest.front() != "SETTINGS" && rest.front() != "FORMAT") return {};
    break;
  }
  return pairs;
}

}  // namespace blobpool::clickhouse
