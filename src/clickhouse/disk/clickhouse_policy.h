#pragma once

#include <map>

#include "clickhouse/disk/covering_drops.h"
#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/held_files.h"

namespace blobpool::clickhouse {

/// When ClickHouse's changes are committed. ClickHouse publishes a part by a rename under the
/// table's parts lock, so a commit there would serialize a table's INSERTs and block its SELECTs.
///
/// - An INSERT is committed at its fsync, before that lock, as `tmp_insert_*`. Its rename is
///   deferred, and recovery repeats it.
/// - The renames of merges and mutations are deferred, because ClickHouse repeats that work.
///   That of a mutation's last part is not, because ClickHouse then reports the mutation as done.
/// - What must not be durable alone is held until the change that completes it: a record of the
///   deduplication log, a mutation that renames or drops a column, and the parts of one statement.
class ClickHousePolicy final : public filesystem::Policy {
 public:
  explicit ClickHousePolicy(const filesystem::PolicyContext& context)
      : runtime_(context.runtime),
        tree_(context.tree),
        contents_(context.contents),
        loads_(context.find_process),
        layout_(runtime_, tree_, context.refs, loads_, context.private_table) {}

  [[nodiscard]] std::optional<RefLocation> locate_ref(const Node& ref_root) const override {
    return layout_.locate_ref(ref_root);
  }
  [[nodiscard]] std::optional<std::string> find_table(const Node& directory, std::string_view name,
                                                      const Node* node) const override;
  [[nodiscard]] bool owns_ref(const PartHandle& part) const override {
    return parse_clickhouse_ref(part.get_table(), part.get_info()).has_value();
  }
  std::optional<RefPath> find_ref_path(const VisibleChange& change) override {
    return layout_.find_ref_path(change);
  }
  Task<> recover_ref_roots(std::vector<NodePointer> ref_roots) override;

  [[nodiscard]] DirectoryRole get_directory_role(const Path& path) const override;
  [[nodiscard]] bool is_implied_directory(const Node& directory) const override {
    return layout_.is_in_table_directory(directory);
  }
  [[nodiscard]] bool stores_entry_metadata() const override { return false; }
  [[nodiscard]] bool keeps_abandoned_staging() const override { return false; }
  [[nodiscard]] bool ignores_failed_reads(const Node& file) const override;
  [[nodiscard]] bool prefetches_parts() const override { return true; }
  [[nodiscard]] bool is_final_size(std::uint64_t size) const override;
  [[nodiscard]] bool is_refused_in_outage(std::string_view name) const override;
  [[nodiscard]] FileStatus check_new_entry(const Node& directory, std::string_view name,
                                           ThreadId thread) override;
  [[nodiscard]] FileStatus check_removal(const Node& node, ThreadId thread) const override {
    return loads_.check_definition_read(node, thread);
  }
  [[nodiscard]] bool is_committed_at_sync(const Node& staging) const override;
  [[nodiscard]] bool is_uploaded_at_set_time(const Node& staging) const override;

  Durability observe_creation(Node& ref_root, ThreadId thread) override;
  Durability observe_removal(Node& ref_root) override;
  void observe_open(Node& node, ThreadId thread) override;
  void observe_write(Node& ref_root, std::uint64_t offset, std::string_view bytes) override;
  Durability observe_sync(Node& ref_root) override;
  Task<FileStatus> prepare_rename(NodePointer node, NodePointer new_parent, std::string new_name,
                                  ThreadId thread) override;
  Durability observe_rename(const CompletedRename& rename) override;
  void observe_durable_rename(Node& node) override;

 private:
  /// The parts that one thread stages for a statement, and then publishes one by one.
  struct PartGroup {
    std::vector<std::weak_ptr<Node>> parts;
    bool is_publishing = false;
  };

  Task<> recover_definition(NodePointer definition);
  Durability observe_part_rename(const CompletedRename& rename);
  void add_to_group(Node& part, ThreadId thread);
  Durability publish_from_group(Node& part, ThreadId thread);
  /// Delays the commit that clears the tags of the published replacements.
  void hold_replacements(Node& directory, Duration duration);

  Runtime& runtime_;
  Tree& tree_;
  ContentStore& contents_;
  TableLoads loads_;
  DiskLayout layout_;
  CoveringDrops covering_drops_{runtime_, tree_};
  HeldFiles held_files_{runtime_, tree_};
  std::map<ThreadId, PartGroup> groups_;
};

}  // namespace blobpool::clickhouse
