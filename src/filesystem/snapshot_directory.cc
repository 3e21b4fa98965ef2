#include "filesystem/snapshot_directory.h"

#include <absl/strings/strip.h>

#include "base/hashing.h"
#include "filesystem/policy/default_policy.h"
#include "filesystem/store_retry.h"
#include "filesystem/tree/part_layout.h"
#include "filesystem/view_host.h"

namespace blobpool::filesystem {
namespace {

struct SavedSnapshotPart {
  /// The state of a feed's handle begins with the name of its table, which is never empty.
  std::string empty_name;
  std::string snapshot;
  std::string table;
  PartInfo info;
};

/// The snapshot keeps the part, so the handle pins nothing. A hard link copies its bytes.
class SnapshotPart final : public PartHandle {
 public:
  SnapshotPart(Member& member, std::string snapshot, std::string table, PartInfo info)
      : member_(member),
        snapshot_(std::move(snapshot)),
        table_(std::move(table)),
        info_(std::move(info)) {}

  [[nodiscard]] const std::string& get_table() const override { return table_; }
  [[nodiscard]] const PartInfo& get_info() const override { return info_; }

  Task<Result<std::shared_ptr<const PartReader>>> open_part() override {
    auto reader = co_await member_.open_part(table_, info_.name, {.snapshot = snapshot_});
    if (!reader || (*reader)->get_info().content_hash == info_.content_hash) co_return reader;
    co_return make_error(ErrorCode::not_found, "snapshot={} has been replaced", snapshot_);
  }

  Task<Result<std::vector<FileInfo>>> list_files() override {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await open_part());
    co_return reader->list_files();
  }

  Task<Result<ByteChain>> read_file(std::string path, ByteRange range) override {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await open_part());
    co_return co_await reader->read_range(std::move(path), range);
  }

  Task<Result<std::shared_ptr<const StagedPart>>> stage_part() override {
    co_return make_error(ErrorCode::unsupported, "a part of snapshot={} can only be restored",
                         snapshot_);
  }

  [[nodiscard]] std::string save_state() const override {
    return encode_state(SavedSnapshotPart{"", snapshot_, table_, info_});
  }

 private:
  Member& member_;
  std::string snapshot_;
  std::string table_;
  PartInfo info_;
};

/// Gives `directory` exactly one subdirectory for each of `entries`, snapshots or tables.
void set_subdirectories(Tree& tree, Node& directory, const auto& entries) {
  std::set<std::string> outdated_names;
  for (const auto& [name, child] : directory.children) outdated_names.insert(child->name);
  for (const auto& entry : entries) {
    const std::string name = get_directory_name(entry.name);
    outdated_names.erase(name);
    tree.add_directories(directory, split_path(name), tree.get_time());
  }
  for (const std::string& name : outdated_names) tree.remove_node(*directory.find_child(name));
}

}  // namespace

std::shared_ptr<PartHandle> restore_snapshot_part(Member& member, std::string_view state) {
  if (!state.starts_with(encode_state(std::string()))) return nullptr;
  const auto saved = decode_state<SavedSnapshotPart>(state);
  return std::make_shared<SnapshotPart>(member, saved.snapshot, saved.table, saved.info);
}

SnapshotDirectory::SnapshotDirectory(UploadContext& context, Tree& tree)
    : context_(context),
      tree_(tree),
      root_(*tree.add_directories(tree.get_root(), {&kSnapshotDirectory, 1}, tree.get_time())) {}

Node* SnapshotDirectory::find_listed_directory(Node& node) const {
  for (Node* directory = &node; directory != nullptr; directory = directory->parent) {
    const Node* parent = directory->parent;
    if (directory == &root_ || parent == &root_ || (parent != nullptr && parent->parent == &root_))
      return directory;
  }
  return nullptr;
}

Task<FileStatus> SnapshotDirectory::load_entries(NodePointer directory,
                                                 std::uint64_t change_count) {
  const auto try_load = [&]() -> Task<Status> {
    if (!directory->is_linked()) co_return Status();
    if (directory.get() == &root_) co_return co_await load_snapshots();
    if (directory->parent == &root_) co_return co_await load_tables(*directory);
    co_return co_await load_parts(*directory, change_count);
  };
  const Status status =
      co_await retry_through_outages(context_.runtime, "mount_read_failed", try_load);
  if (!directory->is_linked() || has_error(status, ErrorCode::not_found))
    co_return make_errno(ESTALE);
  co_return status.transform_error([](const Error& /*error*/) { return EIO; });
}

Task<Status> SnapshotDirectory::load_snapshots() {
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await context_.member.list_snapshots());
  set_subdirectories(tree_, root_, snapshots);
  co_return Status();
}

Task<Status> SnapshotDirectory::load_tables(Node& snapshot) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await context_.member.list_tables(
                                             {.snapshot = get_table_name(snapshot.name)}));
  if (snapshot.is_linked()) set_subdirectories(tree_, snapshot, tables);
  co_return Status();
}

// A snapshot can be deleted and created again, so its listing is compared with the previous one.
Task<Status> SnapshotDirectory::load_parts(Node& table, std::uint64_t change_count) {
  std::erase_if(listed_change_counts_,
                [&](const auto& entry) { return entry.second < change_count; });
  if (listed_change_counts_.contains(table.inode)) co_return Status();
  const std::string snapshot_name = get_table_name(table.parent->name);
  const std::string table_name = get_table_name(table.name);
  CO_ASSIGN_OR_RETURN(const auto parts,
                      co_await context_.member.list_parts(table_name, {.snapshot = snapshot_name}));
  if (listed_change_counts_[table.inode] > change_count) co_return Status();
  listed_change_counts_[table.inode] = change_count;
  std::uint64_t checksum = 0;
  for (const PartInfo& part : parts) {
    checksum = compute_checksum(
        fmt::format("{}{}{}", part.name, part.content_hash.get_view(), part.attributes), checksum);
  }
  if (!table.is_linked() || std::exchange(listing_checksums_[table.inode], checksum) == checksum) {
    co_return Status();
  }
  listing_checksums_.erase_if([&](const auto& entry) { return !tree_.find_node(entry.first); });
  tree_.remove_children(table);
  for (const PartInfo& part : parts) {
    const auto handle =
        std::make_shared<SnapshotPart>(context_.member, snapshot_name, table_name, part);
    const Path path = split_path(absl::StripSuffix(part.name, "/"));
    Node* parent = tree_.add_parent_directories(table, path, part.modified_at);
    if (parent == nullptr || parent->find_child(path.back()) != nullptr) continue;
    add_stored_node(tree_, *parent, path.back(),
                    {decode_attributes(part), std::make_shared<PartVersion>(context_, handle)});
  }
  co_return Status();
}

}  // namespace blobpool::filesystem
