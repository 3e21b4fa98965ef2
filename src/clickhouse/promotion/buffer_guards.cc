#include "clickhouse/promotion/buffer_guards.h"

#include <absl/strings/ascii.h>

#include <ranges>

#include "base/errors.h"
#include "base/log.h"
#include "clickhouse/disk/definition_checker.h"
#include "clickhouse/disk/refusal.h"
#include "clickhouse/sql/view_links.h"
#include "filesystem/stall_host.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kGuardPrefix = "buffer_guard_";
constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kGuardRetention = 5s;
constexpr Duration kInsertTimeout = 2s;
constexpr Duration kInsertPollInterval = 20ms;
// Ends a cycle of Buffer tables.
constexpr int kMaxDepth = 16;

/// ClickHouse stores both arguments as literals.
std::optional<TableName> parse_buffer_destination(std::string_view text) {
  const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(text);
  if (!syntax || syntax->engine != "Buffer" || syntax->engine_arguments.size() < 2)
    return std::nullopt;
  return TableName{parse_identifier(syntax->engine_arguments[0]),
                   parse_identifier(syntax->engine_arguments[1])};
}

}  // namespace

Task<> BufferGuards::run_updates() {
  while (true) {
    if (const Status status = co_await update_guards(); !status)
      log_event(LogLevel::debug, "clickhouse_guard_delayed", "{}", status.error());
    co_await runtime_.sleep_for(kUpdateInterval);
  }
}

Task<Status> BufferGuards::update_guards() {
  const auto lock = co_await mutex_.acquire(1);
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> buffers, co_await list_buffers());
  std::set<TableName> unused_guards;
  if (const Node* directory = layout_.find_database_directory(kScratchDatabase)) {
    for (const std::string_view name : std::views::keys(directory->children)) {
      if (name.starts_with(kGuardPrefix) && name.ends_with(".sql"))
        unused_guards.insert(layout_.find_table_name(*directory, name).value());
    }
  }
  for (const Buffer& buffer : buffers) {
    if (const auto guard = guards_.find(buffer.guard_name); guard != guards_.end())
      guard->second.rename_deadline = TimePoint::min();
    CO_ASSIGN_OR_RETURN(const TableAccess access,
                        co_await member_.get_table_access(buffer.destination));
    if (access.is_writable) continue;
    unused_guards.erase(buffer.guard_name);
    CO_RETURN_IF_ERROR(co_await attach_guard(buffer));
  }
  for (const TableName& name : unused_guards) {
    if (const auto guard = guards_.find(name);
        guard != guards_.end() && runtime_.get_time() < std::max(guard->second.retention_deadline,
                                                                 guard->second.rename_deadline)) {
      continue;
    }
    guards_.erase(name);
    CO_RETURN_IF_ERROR(
        co_await run_query_(fmt::format("DROP VIEW IF EXISTS {} SYNC {}", name, kDdlSettings)));
  }
  co_return Status();
}

Task<FileStatus> BufferGuards::guard_new_name(NodePointer file, NodePointer directory,
                                              std::string name) {
  const std::optional<TableName> table = layout_.find_table_name(*directory, name);
  const bool is_alter = file->name.ends_with(".tmp") && directory->find_child(name) != nullptr;
  if (!table || is_alter || layout_.is_scratch_directory(*directory)) co_return FileStatus();
  if (const Status status = co_await guard_table(file, *table); !status)
    co_return refuse_write(EAGAIN, "table={} is refused: {}", *table, status.error().message);
  co_return file->is_linked() && directory->is_linked() ? FileStatus() : make_errno(ESTALE);
}

Task<Status> BufferGuards::guard_table(NodePointer file, TableName name) {
  CO_ASSIGN_OR_RETURN(const std::optional<Buffer> buffer, co_await find_buffer(file, name));
  if (!buffer) co_return Status();
  CO_ASSIGN_OR_RETURN(const TableAccess access,
                      co_await member_.get_table_access(buffer->destination));
  if (access.is_writable) co_return Status();
  // The caller's statement holds the database's mutex, which a flush under mutex_ needs.
  const Future<Status> result(runtime_);
  runtime_.spawn([this, buffer = *buffer, result]() -> Task<> {
    result.set_value(co_await attach_early_guard(buffer));
  });
  if (co_await result.wait(runtime_.get_time() + filesystem::kOutageTimeout))
    co_return result.get_value();
  co_return make_error(ErrorCode::overloaded, "the guard of its inserts is not attached yet");
}

Task<Status> BufferGuards::attach_early_guard(Buffer buffer) {
  const auto lock = co_await mutex_.acquire(1);
  CO_RETURN_IF_ERROR(co_await attach_guard(buffer));
  guards_.at(buffer.guard_name).rename_deadline = runtime_.get_time() + kGuardRetention;
  co_return Status();
}

Task<Result<std::string>> BufferGuards::read_definition(const Node* file, TableName name) {
  if (file == nullptr || !file->content) co_return std::string();
  const auto content = file->content;
  const auto text = co_await contents_.read_text(*content, kMaxStatementSize);
  if (text) co_return *text;
  co_return make_error(ErrorCode::storage_unavailable, "the definition of table={} is unreadable",
                       name);
}

Task<Result<std::optional<BufferGuards::Buffer>>> BufferGuards::find_buffer(NodePointer file,
                                                                            TableName name) {
  const auto* state = std::get_if<DefinitionState>(&file->policy_state);
  if (state != nullptr && (state->is_pooled || state->uuid.starts_with(kLocalUuidPrefix)))
    co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(std::string text, co_await read_definition(file.get(), name));
  if (!text.contains("Buffer(")) co_return std::nullopt;
  // A RENAME gets a new guard, because the stored one names its source.
  const std::string id = derive_uuid(classify_definition(text).uuid + format_as(name));
  Buffer buffer{name, {std::string(kScratchDatabase), fmt::format("{}{}", kGuardPrefix, id)}};
  std::optional<TableName> next = parse_buffer_destination(text);
  bool is_local = true;
  for (; next && buffer.depth < kMaxDepth; ++buffer.depth) {
    const TableName destination = *next;
    is_local = is_private_definition(layout_.find_definition(destination)) ||
               layout_.find_local_database_directory(destination.database) != nullptr ||
               is_system_database(destination.database);
    buffer.destination = make_pool_table_name(destination);
    const Node* definition =
        layout_.find_definition(destination, /*includes_local_databases=*/true);
    CO_ASSIGN_OR_RETURN(text, co_await read_definition(definition, destination));
    next = parse_buffer_destination(text);
    if (!next) next = parse_alias_target(text, destination.database);
  }
  if (is_local ||
      DefinitionSyntax::parse(text).value_or(DefinitionSyntax()).engine == "Distributed")
    co_return std::nullopt;
  co_return buffer;
}

Task<Result<std::vector<BufferGuards::Buffer>>> BufferGuards::list_buffers() {
  std::vector<Buffer> buffers;
  for (const NodePointer& file : layout_.list_database_entries(/*includes_local_databases=*/true)) {
    if (!file->is_linked()) continue;
    const std::optional<TableName> name = layout_.find_table_name(*file->parent, file->name);
    if (!name) continue;
    CO_ASSIGN_OR_RETURN(std::optional<Buffer> buffer, co_await find_buffer(file, *name));
    if (buffer) buffers.push_back(*std::move(buffer));
  }
  std::ranges::sort(buffers, std::greater(), &Buffer::depth);
  co_return buffers;
}

Task<Status> BufferGuards::attach_guard(Buffer buffer) {
  const TableName& name = buffer.guard_name;
  if (layout_.find_definition(name) == nullptr) {
    guards_.erase(name);
    CO_RETURN_IF_ERROR(co_await run_query_(
        fmt::format("CREATE DATABASE IF NOT EXISTS {} UUID '{}' ENGINE = Atomic",
                    quote_identifier(kScratchDatabase), kScratchDatabaseUuid)));
    // The client's error names the absent target.
    const TableName target{name.database,
                           "another member writes the Buffer's destination; insert there"};
    const std::string uuid = derive_uuid(std::to_string(runtime_.get_random().generate_bits()))
                                 .replace(0, kLocalUuidPrefix.size(), kLocalUuidPrefix);
    CO_RETURN_IF_ERROR(co_await run_query_(fmt::format(
        "ATTACH MATERIALIZED VIEW {} UUID '{}' TO {} (unused UInt8) AS SELECT throwIf(1) FROM {}",
        name, uuid, target, buffer.name)));
  }
  guards_.try_emplace(name, runtime_.get_time());
  co_return Status();
}

Task<Status> BufferGuards::wait_for_earlier_inserts(TimePoint time) {
  const TimePoint deadline = runtime_.get_time() + kInsertTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::string query_id,
                        co_await run_query_(fmt::format(
                            "SELECT query_id FROM system.processes WHERE query_kind IN ('Insert', "
                            "'AsyncInsertFlush') AND elapsed >= {:f} LIMIT 1 FORMAT TSV",
                            to_seconds(runtime_.get_time() - time))));
    if (query_id.empty()) co_return Status();
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::overloaded, "the INSERT with query_id={:?} may write it",
                           absl::StripAsciiWhitespace(query_id));
    }
    co_await runtime_.sleep_for(kInsertPollInterval);
  }
}

Task<Status> BufferGuards::flush_buffer(Buffer buffer) {
  CO_RETURN_IF_ERROR(co_await attach_guard(buffer));
  Status status = co_await wait_for_earlier_inserts(guards_.at(buffer.guard_name).attach_time);
  if (status) {
    const Result<std::string> output =
        co_await run_query_(fmt::format("OPTIMIZE TABLE {}", buffer.name));
    // DETACH has flushed the table.
    if (!output && co_await run_query_(fmt::format("EXISTS TABLE {}", buffer.name)) != "0\n")
      status = std::unexpected(output.error());
  }
  guards_.at(buffer.guard_name).retention_deadline = runtime_.get_time() + kGuardRetention;
  co_return status;
}

Task<Status> BufferGuards::flush_buffers(std::vector<std::string> tables) {
  const auto lock = co_await mutex_.acquire(1);
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> buffers, co_await list_buffers());
  for (const Buffer& buffer : buffers) {
    if (!std::ranges::contains(tables, buffer.destination)) continue;
    const Status status = co_await flush_buffer(buffer);
    if (status) continue;
    // A writer whose ClickHouse is down must be replaceable.
    if (!co_await run_query_("SELECT 1")) break;
    co_return make_error(
        ErrorCode::overloaded,
        "table={} cannot move before its Buffer table={} is flushed or dropped: {}",
        buffer.destination, buffer.name, status.error().message);
  }
  co_return Status();
}

}  // namespace blobpool::clickhouse
