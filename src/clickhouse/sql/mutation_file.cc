#include "clickhouse/sql/mutation_file.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {
namespace {

/// Whether a command of the mutation file `text` begins with the words `verb` and `object`.
bool has_command(std::string_view text, std::string_view verb, std::string_view object) {
  const auto is_match = [&](Tokens command) {
    const auto words =
        split_tokens(command.size() == 1 ? strip_delimiters(command[0]) : get_text(command));
    return words && words->size() > 1 && words->at(0) == verb && words->at(1) == object;
  };
  for (std::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::ConsumePrefix(&line, "commands: ")) continue;
    // The file escapes the statement once more.
    const std::string commands = absl::StrReplaceAll(line, {{"\\\\", "\\"}, {"\\'", "'"}});
    const auto tokens = split_tokens(commands);
    return tokens && std::ranges::any_of(split_list(*tokens), is_match);
  }
  return false;
}

}  // namespace

bool is_schema_mutation(std::string_view text) {
  return has_command(text, "RENAME", "COLUMN") || has_command(text, "DROP", "COLUMN");
}

bool is_ttl_mutation(std::string_view text) { return has_command(text, "MATERIALIZE", "TTL"); }

}  // namespace blobpool::clickhouse
