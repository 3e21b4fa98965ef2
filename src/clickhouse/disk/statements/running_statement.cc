#include "clickhouse/disk/statements/running_statement.h"

#include <fmt/format.h>
#include <algorithm>
#include "clickhouse/sql/sql.h"

namespace blobpool::clickhouse {

Task<CopyCommand> fetch_copy_command(const QueryRunner& run_query, filesystem::ThreadId thread) {
  if (!run_query) co_return CopyCommand::unknown;
  const Result<std::string> statement =
      co_await run_query(fmt::format("SELECT any(formatQuery(query)) FROM system.processes WHERE "
                                     "has(thread_ids, {}) HAVING count() = 1 FORMAT TSVRaw",
                                     thread));
  const auto tokens = statement.and_then(split_tokens);
  const auto has_command = [&](std::string_view prefix) {
    return tokens && std::ranges::any_of(*tokens, [&](std::string_view token) {
             return token.starts_with(prefix);
           });
  };
  const bool is_replace = has_command("(REPLACE PARTITION ");
  if (is_replace == has_command("(ATTACH PARTITION ")) co_return CopyCommand::unknown;
  co_return is_replace ? CopyCommand::replace_partition : CopyCommand::attach_partition;
}

}  // namespace blobpool::clickhouse
