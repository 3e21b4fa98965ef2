#include "clickhouse/disk/placeholders.h"

#include "blobpool/member.h"
#include "clickhouse/sql/classifier.h"
#include "filesystem/ref_attributes.h"
#include "format/private_table.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kDiskCheckPrefix = "clickhouse_disk_checker_";
// A promotion that was interrupted lasts until it is repeated, and must not prevent a start.
constexpr Duration kHandoverTimeout = 5s;
constexpr Duration kHandoverPollInterval = 10ms;

constexpr std::string_view kFailingQuery =
    "SELECT throwIf(1, 'A followed table is not loaded yet; retry the query')";

// The analyzer evaluates an ALIAS column before it resolves the query's columns, so this error
// precedes UNKNOWN_IDENTIFIER. The text has nothing of the writer's that could fail a start.
std::string format_view(std::string_view uuid) {
  return fmt::format(
      "ATTACH VIEW _ UUID '{0}'\n"
      "(`table_is_loading` UInt8, `table_load_error` UInt8 ALIAS ({1}))\n"
      "AS SELECT 1 WHERE ({1})\n",
      uuid, kFailingQuery);
}

// A table with dictGet() in its TTL or key cannot be loaded without that dictionary's columns.
std::string format_dictionary_clauses(const DefinitionSyntax& syntax) {
  std::string text;
  for (const DefinitionSyntax::Clause& clause : syntax.clauses) {
    text += clause.front() == "SOURCE"
                ? fmt::format("SOURCE(CLICKHOUSE(QUERY {}))\n", quote_string(kFailingQuery))
                : fmt::format("{}\n", get_text(clause));
  }
  return text;
}

}  // namespace

void Placeholders::observe_ref_change(const VisibleChange& change) {
  const PartInfo& info = change.part->get_info();
  const bool is_definition = info.name == kDefinitionRef;
  if (!has_agent_ || (!is_definition && info.name != kDetachedFlagRef)) return;
  const std::optional<ClickHouseRef> ref = parse_clickhouse_ref(change.part->get_table(), info);
  if (!ref) return;
  const TableName name{ref->database, ref->table};
  const bool is_followed = !change.is_own && !change.is_dropped;
  if (!is_definition) {
    detached_tables_.erase(name);
    if (is_followed) detached_tables_.insert(name);
    return;
  }
  followed_tables_.erase(name);
  if (!is_followed) return;
  Table table;
  // A large definition is not in the attributes.
  const std::string text = filesystem::decode_attributes(info).inline_content.value_or("");
  if (const Result<DefinitionSyntax> syntax = DefinitionSyntax::parse(text)) {
    const Classification classification = classify_definition(*syntax);
    if (classification.placement != Placement::pool) return;
    if (classification.kind == TableKind::dictionary)
      table.dictionary_clauses = format_dictionary_clauses(*syntax);
  }
  // A handover removes a definition that the server may have listed, but not read.
  if (server_->is_starting) add_placeholder(name, table);
  followed_tables_.emplace(name, std::move(table));
}

void Placeholders::observe_creation(const Node& node, ThreadId thread) {
  if (node.name.starts_with(kDiskCheckPrefix))
    server_.get_mutable().checking_process = find_process_(thread);
}

void Placeholders::observe_listing(const Node& directory, ThreadId thread) {
  if (directory.name != "metadata" || directory.parent->name != kClickHouseDisk) return;
  const ProcessId process = find_process_(thread);
  const ProcessId server = server_->checking_process;
  // A program such as tar lists the same directory.
  const bool is_other_program = process != server && server != filesystem::kExitedProcess &&
                                find_process_(server) != filesystem::kExitedProcess;
  if (is_other_program || process == server_->listing_process) return;
  server_.get_mutable() = {server, process, true};
  handover_deadline_ = kNoDeadline;
  for (const auto& [name, table] : followed_tables_) {
    layout_.ensure_database_directory(name.database);
    add_placeholder(name, table);
  }
}

Task<> Placeholders::wait_for_handover(NodePointer file) {
  if (!file->has_state<DefinitionState>() && !is_read_at_table_load(file->name)) co_return;
  while (server_->is_starting && file->ref && !file->is_followed &&
         runtime_.get_time() < handover_deadline_) {
    const std::string table = file->ref->get_table();
    if (table.starts_with(kPrivateTablePrefix)) break;
    const Result<TableAccess> access = co_await member_.get_table_access(table);
    if (!access || access->is_writable) break;
    handover_deadline_ = std::min(handover_deadline_, runtime_.get_time() + kHandoverTimeout);
    co_await runtime_.sleep_for(kHandoverPollInterval);
  }
}

void Placeholders::end_server_start() {
  if (server_->is_starting) server_.get_mutable().is_starting = false;
}

void Placeholders::add_placeholder(const TableName& name, const Table& table) {
  Node* directory = layout_.find_database_directory(name.database);
  const Node* definition = layout_.find_definition(name);
  // The stub of an interrupted demotion is not listed.
  const bool is_defined = definition != nullptr && (definition->is_listed || definition->ref);
  if (directory == nullptr || is_defined || detached_tables_.contains(name)) return;
  const bool is_view = table.dictionary_clauses.empty();
  const std::string_view prefix =
      is_view ? kPlaceholderUuidPrefix : kDictionaryPlaceholderUuidPrefix;
  const std::string uuid = derive_uuid(std::to_string(runtime_.get_random().generate_bits()))
                               .replace(0, prefix.size(), prefix);
  layout_.set_local_definition(
      *directory, make_definition_file_name(name.table), uuid,
      is_view ? format_view(uuid)
              : fmt::format("CREATE DICTIONARY _ UUID '{}'\n{}", uuid, table.dictionary_clauses));
}

std::string Placeholders::find_placeholder_uuid(const TableName& name) const {
  const Node* definition = layout_.find_definition(name);
  return definition != nullptr && is_placeholder_uuid(get_definition_uuid(*definition))
             ? get_definition_uuid(*definition)
             : "";
}

void Placeholders::remove_placeholder(const TableName& name) {
  if (!find_placeholder_uuid(name).empty()) tree_.remove_node(*layout_.find_definition(name));
}

}  // namespace blobpool::clickhouse
