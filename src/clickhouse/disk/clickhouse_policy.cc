#include "clickhouse/disk/clickhouse_policy.h"

#include <absl/strings/str_replace.h>

#include <array>

#include "clickhouse/disk/file_engines.h"
#include "clickhouse/disk/table_directory.h"

namespace blobpool::clickhouse {
namespace {

constexpr std::string_view kMergePrefix = "tmp_merge_";
constexpr auto kMutationPrefixes = std::to_array<std::string_view>({"tmp_mut_", "tmp_clone_"});
constexpr std::string_view kEmptyPartPrefix = "tmp_empty_";
constexpr auto kGroupPrefixes = std::to_array<std::string_view>(
    {kEmptyPartPrefix, kReplacementPrefix, "tmp_move_from_", "attaching_"});
constexpr std::string_view kDeduplicationLogDirectory = "deduplication_logs";
constexpr std::string_view kSchemaMutationLabel = "schema_mutation";
constexpr std::string_view kPublishedReplacementLabel = "published_replacement";
// Bounds the wait of a statement's first parts, if it fails before it publishes the last.
constexpr Duration kMaxGroupHold = 1s;
constexpr Duration kMaxCoveringPartDelay = 30s;
constexpr std::uint64_t kMinWriteBufferSize = 4 * kKiB;
// Above ClickHouse's max_query_size by a factor of 64.
constexpr std::uint64_t kMaxStatementSize = 16 * kMiB;

std::string_view find_prefix(std::string_view name, std::span<const std::string_view> prefixes) {
  const auto prefix = std::ranges::find_if(
      prefixes, [&](std::string_view candidate) { return name.starts_with(candidate); });
  return prefix == prefixes.end() ? "" : *prefix;
}

bool is_schema_mutation(std::string_view text) {
  constexpr std::string_view kField = "commands: ";
  const std::size_t position = text.find(kField);
  if (position == std::string_view::npos) return false;
  std::string_view commands = text.substr(position + kField.size());
  if (commands.starts_with('(')) commands.remove_prefix(1);
  return !commands.starts_with("UPDATE") && !commands.starts_with("DELETE") &&
         (commands.contains("RENAME COLUMN") || commands.contains("DROP COLUMN"));
}

Durability to_durability(bool is_immediate) {
  return is_immediate ? Durability::immediate : Durability::deferred;
}

}  // namespace

std::optional<std::string> ClickHousePolicy::find_table(const Node& directory,
                                                        std::string_view name,
                                                        const Node* node) const {
  if (layout_.is_definition(directory, name)) {
    return layout_
        .locate_definition(directory, name, node != nullptr ? get_definition_uuid(*node) : "")
        .transform([](const RefLocation& ref) { return ref.name.first; });
  }
  Path path = directory.get_path();
  path.push_back(name);
  return layout_.find_table(path);
}

Task<> ClickHousePolicy::recover_ref_roots(std::vector<NodePointer> ref_roots) {
  std::map<Inode, std::vector<NodePointer>> inserts_by_directory;
  for (const NodePointer& ref_root : ref_roots) {
    if (ref_root->is_directory() && ref_root->name.starts_with(kInsertPrefix)) {
      runtime_.record_probe("mount_insert_recovered");
      inserts_by_directory[ref_root->parent->inode].push_back(ref_root);
    }
  }
  for (const auto& [inode, inserts] : inserts_by_directory) {
    publish_committed_inserts(tree_, *inserts.front()->parent, inserts);
  }
  for (const NodePointer& ref_root : ref_roots) {
    if (!ref_root->is_linked() || !ref_root->ref) continue;
    const std::optional<RefLocation> location = locate_ref(*ref_root);
    if (!location || location->tag == ref_root->ref->get_attributes().tag) continue;
    if (ref_root->ref->get_part_name() == kDefinitionRef) co_await recover_definition(ref_root);
    tree_.mark_dirty(*ref_root);
  }
}

// The table is a copy of another, so its definition gets the new UUID.
Task<> ClickHousePolicy::recover_definition(NodePointer definition) {
  const auto text = co_await contents_.read_text(*definition->content, kMaxStatementSize);
  if (!text || !definition->is_linked()) co_return;
  definition->content = std::make_shared<FileContent>(absl::StrReplaceAll(
      *text, {{parse_definition_uuid(*text), get_definition_uuid(*definition)}}));
  definition->version.reset();
}

DirectoryRole ClickHousePolicy::get_directory_role(const Path& path) const {
  // .clickhouse/[shadow/BACKUP/]store/abc/UUID/PART, or data/DATABASE/TABLE in place of store/...
  if (path.size() < 5 || (path[1] == "shadow" && path.size() < 7)) return DirectoryRole::plain;
  const std::string_view name = path.back();
  if (name.starts_with("delete_tmp_") || name.starts_with("deleting_")) {
    return DirectoryRole::discarded;
  }
  if (name.starts_with("tmp_") || name.starts_with("tmp-") || path[path.size() - 2] == "moving") {
    return DirectoryRole::staging;
  }
  return is_part_name(name) ? DirectoryRole::part : DirectoryRole::plain;
}

// Embedded ClickHouse takes a failed read of a wide part's column for an absent column, so a query
// would return default values, and a merge would store them. Only a compact part has data.cmrk4.
bool ClickHousePolicy::ignores_failed_reads(const Node& file) const {
  return file.name.ends_with(".bin") && file.parent->find_child("data.cmrk4") == nullptr;
}

// ClickHouse closes a part's files only after the fsync. Every write but the last is a full buffer.
bool ClickHousePolicy::is_final_size(std::uint64_t size) const {
  return size % kMinWriteBufferSize != 0;
}

bool ClickHousePolicy::is_refused_in_outage(std::string_view name) const {
  return name.starts_with(kInsertPrefix);
}

FileStatus ClickHousePolicy::check_new_entry(const Node& directory, std::string_view name,
                                             ThreadId thread) {
  if (!name.starts_with("tmp_")) return {};
  RETURN_IF_ERROR(loads_.check_loaded(directory, thread));
  return layout_.check_table_directory(directory);
}

// The block number of a patch part is in its data, and a deduplication log names the part.
bool ClickHousePolicy::is_committed_at_sync(const Node& staging) const {
  const Node* checksums = staging.find_child("checksums.txt");
  return staging.name.starts_with(kInsertPrefix) && !staging.name.contains("_patch-") &&
         checksums != nullptr && !checksums->is_directory() && checksums->content->get_size() > 0 &&
         staging.parent->find_child(kDeduplicationLogDirectory) == nullptr;
}

// A merge holds no lock then. Later commits would otherwise wait for the end of its upload.
bool ClickHousePolicy::is_uploaded_at_set_time(const Node& staging) const {
  return staging.name.starts_with(kMergePrefix);
}

Durability ClickHousePolicy::observe_creation(Node& ref_root, ThreadId thread) {
  add_to_group(ref_root, thread);
  if (ref_root.name.starts_with(kEmptyPartPrefix))
    hold_replacements(*ref_root.parent, kMaxCoveringPartDelay);
  return to_durability(ref_root.name.ends_with(".sql.detached") && locate_ref(ref_root));
}

Durability ClickHousePolicy::observe_removal(Node& ref_root) {
  if (&ref_root == layout_.find_uuid_directory(ref_root.name)) layout_.unbind_directory(ref_root);
  layout_.unbind_definition(ref_root);
  layout_.drop_detached_tables(ref_root);
  return to_durability(ref_root.ref &&
                       (ref_root.name.contains(".sql") || is_engine_file_name(ref_root.name) ||
                        ref_root.is_committed_early));
}

void ClickHousePolicy::observe_open(Node& node, ThreadId thread) {
  if (node.name.ends_with(".sql")) loads_.record_definition_read(node, thread);
  if (!is_read_at_table_load(node.name)) return;
  loads_.record_load(*node.parent, thread);
  held_files_.roll_back_files(*node.parent);
  covering_drops_.complete_drops(*node.parent);
}

// A record of type 1 adds a block. Without its part, it would make ClickHouse discard the retry.
void ClickHousePolicy::observe_write(Node& ref_root, std::uint64_t offset, std::string_view bytes) {
  if (ref_root.parent->name != kDeduplicationLogDirectory) return;
  if (bytes.starts_with("1\t")) held_files_.hold_file(ref_root, offset);
  tree_.mark_dirty(ref_root);
}

Durability ClickHousePolicy::observe_sync(Node& ref_root) {
  if (ref_root.is_directory())
    return to_durability(get_origin(ref_root) == kMergePrefix && locate_ref(ref_root));
  return to_durability(ref_root.held_until != kNoDeadline && locate_ref(ref_root));
}

Task<FileStatus> ClickHousePolicy::prepare_rename(NodePointer node, NodePointer new_parent,
                                                  std::string new_name, ThreadId thread) {
  // An ALTER or a DROP retires the table's definition. A RENAME needs no load.
  const bool is_definition = layout_.is_definition(*new_parent, new_name);
  Node* defined_directory =
      is_definition ? nullptr : layout_.find_uuid_directory(get_definition_uuid(*node));
  for (const Node* directory : {node->parent, new_parent.get(), defined_directory}) {
    if (directory != nullptr) CO_RETURN_IF_ERROR(loads_.check_loaded(*directory, thread));
  }
  if (node->metadata.type != NodeType::file) co_return FileStatus();
  if (new_parent->name == kScratchDatabaseUuid && locate_ref(*node)) co_return make_errno(EPERM);
  const bool is_mutation = new_name.starts_with("mutation_") && new_name.ends_with(".txt");
  if (!get_definition_uuid(*node).empty() || !(is_mutation || is_definition)) {
    co_return FileStatus();
  }
  CO_ASSIGN_OR_RETURN(const std::string text,
                      co_await contents_.read_text(*node->content, kMaxStatementSize));
  if (!is_mutation) node->policy_state = DefinitionState{parse_definition_uuid(text)};
  if (is_mutation && is_schema_mutation(text))
    node->policy_state = filesystem::PublicationState{std::string(kSchemaMutationLabel)};
  if (is_mutation) co_return FileStatus();
  const auto location =
      layout_.locate_definition(*new_parent, new_name, get_definition_uuid(*node));
  co_return location ? check_engine_disk(location->name.first, text) : FileStatus();
}

Durability ClickHousePolicy::observe_rename(const CompletedRename& rename) {
  Node& node = rename.node;
  if (node.is_directory()) return observe_part_rename(rename);
  if (node.parent->name == kScratchDatabaseUuid && node.name.starts_with(kUuidReservationPrefix)) {
    tree_.remove_node(node);
    return Durability::deferred;
  }
  if (get_origin(node) == kSchemaMutationLabel) {
    held_files_.hold_file(node, std::nullopt);
    return Durability::deferred;
  }
  // The files that it describes may still be open.
  if (node.name == kLogSizesFile) tree_.mark_subtree_dirty(*node.parent);
  if (!get_definition_uuid(node).empty()) {
    layout_.rebind_definition(node);
    held_files_.release_entries(layout_.find_uuid_directory(get_definition_uuid(node)));
  }
  return to_durability(node.ref || locate_ref(node));
}

Durability ClickHousePolicy::observe_part_rename(const CompletedRename& rename) {
  Node& part = rename.node;
  if (part.is_plain_directory()) return Durability::immediate;
  part.policy_state = {};
  covering_drops_.observe_rename(part, rename.old_name);
  if (part.role != DirectoryRole::part) return to_durability(rename.was_committed_early);
  add_to_group(part, rename.thread);
  if (rename.old_name.starts_with(kMergePrefix)) {
    part.policy_state = filesystem::PublicationState{std::string(kMergePrefix)};
    return Durability::deferred;
  }
  if (!find_prefix(rename.old_name, kMutationPrefixes).empty()) {
    const std::uint64_t version = PartName::parse(part.name).value_or(PartName()).mutation;
    Node* mutation = part.parent->find_child(fmt::format("mutation_{}.txt", version));
    if (mutation != nullptr) held_files_.release_file(*mutation);
    return to_durability(locate_ref(part) && completes_mutation(part));
  }
  held_files_.release_entries(part.parent->find_child(kDeduplicationLogDirectory));
  if (rename.was_committed_early || !locate_ref(part)) return Durability::deferred;
  part.policy_state =
      filesystem::PublicationState{std::string(find_prefix(rename.old_name, kGroupPrefixes))};
  return get_origin(part).empty() ? Durability::immediate : publish_from_group(part, rename.thread);
}

void ClickHousePolicy::add_to_group(Node& part, ThreadId thread) {
  if (!part.is_directory() || thread == 0 || find_prefix(part.name, kGroupPrefixes).empty()) return;
  std::erase_if(groups_, [&](const auto& entry) {
    return (entry.first == thread && entry.second.is_publishing) ||
           std::ranges::all_of(entry.second.parts, &std::weak_ptr<Node>::expired);
  });
  groups_[thread].parts.push_back(part.weak_from_this());
}

Durability ClickHousePolicy::publish_from_group(Node& part, ThreadId thread) {
  const auto group = groups_.find(thread);
  if (group == groups_.end()) return Durability::immediate;
  group->second.is_publishing = true;
  std::vector<NodePointer> published{part.shared_from_this()};
  bool is_complete = true;
  for (const std::weak_ptr<Node>& member : group->second.parts) {
    const NodePointer node = member.lock();
    if (!node || !node->is_linked()) continue;
    if (node->name.starts_with(get_origin(part))) is_complete = false;
    if (get_origin(*node) == get_origin(part)) published.push_back(node);
  }
  const TimePoint hold_end = is_complete ? TimePoint::min() : runtime_.get_time() + kMaxGroupHold;
  for (const NodePointer& node : published) node->held_until = hold_end;
  if (is_complete) groups_.erase(group);
  if (is_complete && get_origin(part) == kEmptyPartPrefix) hold_replacements(*part.parent, 0s);
  return to_durability(is_complete);
}

// REPLACE PARTITION goes on to publish covering parts, and ATTACH PARTITION FROM does not. Readers
// wait for them while a part's tag says that it is a replacement.
void ClickHousePolicy::observe_durable_rename(Node& node) {
  if (get_origin(node) != kReplacementPrefix) return;
  for (const auto& [name, part] : node.parent->children) {
    if (get_origin(*part) != kReplacementPrefix) continue;
    part->policy_state = filesystem::PublicationState{std::string(kPublishedReplacementLabel)};
    tree_.mark_dirty(*part);
  }
  hold_replacements(*node.parent, kMaxGroupHold);
}

void ClickHousePolicy::hold_replacements(Node& directory, Duration duration) {
  for (const auto& [inode, part] : tree_.get_dirty_nodes()) {
    if (part->parent == &directory && get_origin(*part) == kPublishedReplacementLabel) {
      part->held_until = runtime_.get_time() + duration;
    }
  }
}

}  // namespace blobpool::clickhouse
