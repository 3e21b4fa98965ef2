#include "clickhouse/sql/mutation_file.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

bool is_schema_command(Tokens command) {
  const auto words =
      split_tokens(command.size() == 1 ? strip_delimiters(command[0]) : get_text(command));
  return words && words->size() > 1 && (words->at(0) == "RENAME" || words->at(0) == "DROP") &&
         words->at(1) == "COLUMN";
}

}  // namespace

bool is_schema_mutation(std::string_view text) {
  for (std::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::ConsumePrefix(&line, "commands: ")) continue;
    // The file escapes the statement once more.
    const std::string commands = absl::StrReplaceAll(line, {{"\\\\", "\\"}, {"\\'", "'"}});
    const auto tokens = split_tokens(commands);
    return tokens && std::ranges::any_of(split_list(*tokens), is_schema_command);
  }
  return false;
}

}  // namespace blobpool::clickhouse
