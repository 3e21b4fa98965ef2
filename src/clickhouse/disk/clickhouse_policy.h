#pragma once

#include "clickhouse/disk/definition_checker.h"
#include "clickhouse/disk/definitions_in_doubt.h"
#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/placeholders.h"
#include "clickhouse/disk/statements/compound_renames.h"
#include "clickhouse/disk/statements/database_renames.h"
#include "clickhouse/disk/statements/statement_model.h"
#include "clickhouse/disk/statements/system_renames.h"
#include "clickhouse/disk/table_swaps.h"
#include "clickhouse/disk/view_checks.h"
#include "clickhouse/disk/writer_checks.h"
#include "filesystem/view_host.h"

namespace blobpool::clickhouse {

/// ClickHouse's disk. DiskLayout decides which ref a node has, and StatementModel when it gets it.
class ClickHousePolicy final : public filesystem::Policy {
 public:
  ClickHousePolicy(const filesystem::PolicyContext& context, QueryRunner run_query, bool has_agent)
      : Policy(make_traits()),
        has_agent_(has_agent),
        runtime_(context.runtime),
        tree_(context.tree),
        contents_(context.contents),
        rename_gate_(context.rename_gate),
        loads_(context.journal, context.find_process),
        layout_(runtime_, context.journal, tree_, context.refs, loads_, context.private_table),
        definitions_(context, layout_, run_query),
        statements_(context, layout_, run_query),
        compound_renames_(context, run_query),
        database_renames_(context, layout_),
        system_renames_(context, layout_),
        tables_in_doubt_(context, layout_, statements_),
        definitions_in_doubt_(context, layout_, tables_in_doubt_),
        swaps_(context, layout_, tables_in_doubt_),
        local_reloads_(context, layout_, run_query),
        placeholders_(context, layout_, local_reloads_, run_query),
        view_checks_(context, layout_, placeholders_, run_query),
        writer_checks_(context, layout_, placeholders_, tables_in_doubt_, local_reloads_,
                       std::move(run_query)) {}

  TableSwaps& get_table_swaps() { return swaps_; }
  TablesInDoubt& get_tables_in_doubt() { return tables_in_doubt_; }
  DefinitionsInDoubt& get_definitions_in_doubt() { return definitions_in_doubt_; }
  Placeholders& get_placeholders() { return placeholders_; }
  ViewChecks& get_view_checks() { return view_checks_; }
  WriterChecks& get_writer_checks() { return writer_checks_; }

  [[nodiscard]] ProcessId get_engine_process() const override {
    return placeholders_.get_server_process();
  }
  [[nodiscard]] std::optional<RefLocation> locate_ref(const Node& ref_root) const override;
  [[nodiscard]] std::optional<std::string> find_table(const Node& directory, std::string_view name,
                                                      const Node* node) const override;
  [[nodiscard]] bool owns_ref(const PartHandle& part) const override {
    return DiskLayout::owns_ref(part);
  }
  std::optional<RefPath> find_ref_path(const VisibleChange& change) override {
    swaps_.get_handovers().observe_change(change);
    return layout_.find_ref_path(change);
  }
  void observe_ref_change(const VisibleChange& change) override {
    placeholders_.observe_ref_change(change);
    writer_checks_.observe_ref_change(change);
  }
  Task<> recover_ref_roots(std::vector<NodePointer> ref_roots) override;
  Task<Status> check_handover(std::vector<std::string> tables) override {
    CO_RETURN_IF_ERROR(co_await writer_checks_.check_local_tables());
    CO_RETURN_IF_ERROR(co_await view_checks_.check_handover(tables));
    co_return co_await writer_checks_.get_buffer_guards().flush_buffers(tables);
  }

  [[nodiscard]] DirectoryRole get_directory_role(const Path& path) const override;
  [[nodiscard]] bool is_implied_directory(const Node& directory) const override {
    // An empty Log table has no file, and does not create its directory again. A restored
    // definition counts as pooled only after its recovery.
    return layout_.is_in_table_directory(directory) && !layout_.is_pooled_table(directory) &&
           !layout_.is_own_table(directory.name);
  }
  [[nodiscard]] bool retains_dropped_node(const Node& ref_root) const override {
    return swaps_.get_handovers().has_agent() &&
           (layout_.is_in_table_directory(ref_root) || ref_root.name.ends_with(".sql.detached"));
  }
  [[nodiscard]] bool is_derived_part(const Node& part) const override;
  [[nodiscard]] filesystem::CommitState get_commit_state(Node& file,
                                                         ThreadId thread) const override;
  void withdraw_lost_ref(Node& ref_root, bool is_new_table) override;
  bool revert_statements(const std::set<std::string>& lost_tables) override {
    return database_renames_.revert_statements(lost_tables);
  }
  [[nodiscard]] bool is_rename_reverted(const Node& node) const override {
    return database_renames_.is_rename_reverted(node) || system_renames_.is_rename_reverted(node);
  }
  [[nodiscard]] bool is_statement_ref(const RefName& name) const override;
  void observe_restored_ref(const VisibleChange& change) override;
  [[nodiscard]] bool records_file_sizes(const Node& directory) const override;
  [[nodiscard]] bool has_unfinished_append(const Node& directory) const override;
  [[nodiscard]] FileStatus check_absent_entry(Node& directory,
                                              std::string_view name) const override;
  [[nodiscard]] bool is_entry_listed(const Node& entry) const override;
  [[nodiscard]] bool is_opened_for_writing_at_load(const Node& file) const override;
  [[nodiscard]] bool ignores_failed_reads(const Node& file) const override;
  [[nodiscard]] bool caches_failed_reads(const Node& file) const override;
  void observe_failed_read(const Node& file, int error_number) override {
    statements_.get_part_loads().observe_failed_read(file, error_number);
  }
  FileStatus report_failed_read(const Node& file) override {
    return statements_.get_part_loads().check_open(file);
  }
  [[nodiscard]] filesystem::StoreCheck get_store_check(const Node& directory, std::string_view name,
                                                       const Node* moved_node,
                                                       ThreadId thread) const override;
  [[nodiscard]] filesystem::StoreCheck get_read_check(const Node& file,
                                                      ThreadId thread) const override;
  [[nodiscard]] bool is_change_recoverable(const Node& node) const override {
    return statements_.get_partition_statements().has_pending_refs(node);
  }
  [[nodiscard]] bool is_in_durable_statement(const Node& node) const override {
    return statements_.get_partition_statements().is_pending(node);
  }
  [[nodiscard]] bool can_abandon_commit(const Node& node) const override;
  [[nodiscard]] bool blocks_agent(const Node& node) const override {
    return system_renames_.is_revertible(node);
  }
  [[nodiscard]] std::vector<ThreadId> list_dependent_threads(const Node& node) const override;
  void abandon_commit(const Node& node, ThreadId thread) override;
  Node* find_entry(const Node& directory, std::string_view name) override {
    Node* mask = placeholders_.find_mask(directory, name);
    return mask != nullptr ? mask : definitions_in_doubt_.find_entry(directory, name);
  }
  FileStatus intercept_rename(const filesystem::EntryName& source,
                              const filesystem::EntryName& target) override {
    return definitions_in_doubt_.intercept_rename(source, target);
  }
  [[nodiscard]] FileStatus check_not_in_doubt(const Node& node) const override {
    return tables_in_doubt_.check_node(node);
  }
  [[nodiscard]] bool is_readable_in_doubt(Node& file) const override {
    return tables_in_doubt_.is_readable(file);
  }
  [[nodiscard]] FileStatus check_new_entry(const Node& directory, std::string_view name,
                                           ThreadId thread) override;
  [[nodiscard]] FileStatus check_removal(const Node& node, ThreadId thread) const override;
  [[nodiscard]] filesystem::StallKind get_upload_stall_kind(const Node& ref_root) const override;
  [[nodiscard]] std::vector<NodePointer> list_staged_successors(const Node& staging,
                                                                ThreadId thread) const override {
    return statements_.list_staged_successors(staging, thread);
  }
  [[nodiscard]] filesystem::CommitTrigger get_commit_trigger(const Node& staging) const override {
    return statements_.get_commit_trigger(staging);
  }
  [[nodiscard]] std::uint64_t estimate_part_size(const Node& ref_root) const override;

  Durability observe_creation(Node& node, ThreadId thread, const Node* link_source) override {
    placeholders_.observe_creation(node, thread);
    return statements_.observe_creation(node, thread, link_source);
  }
  Durability observe_removal(Node& node, ThreadId thread) override;
  [[nodiscard]] std::vector<filesystem::UnloadedTable> list_unloaded_tables() const override;
  void observe_failed_load(const Node& node) override { placeholders_.observe_failed_load(node); }
  void observe_foreign_removal(const Node& ref_root) override;
  void observe_discarded_change(const Node& ref_root) override;
  void observe_refused_change(const Node& directory, const Node* node) override;
  Task<FileStatus> prepare_listing(NodePointer directory, ThreadId thread) override;
  Task<> prepare_open(NodePointer ref_root) override {
    co_await placeholders_.wait_for_handover(ref_root);
    co_await definitions_.restore_uuid(ref_root);
    co_await statements_.prepare_open(std::move(ref_root));
  }
  void observe_open(Node& node, ThreadId thread) override;
  Durability observe_write(Node& ref_root, std::uint64_t offset, std::string_view bytes) override {
    return statements_.observe_write(ref_root, offset, bytes);
  }
  Task<FileStatus> prepare_sync(NodePointer node) override;
  Durability observe_sync(Node& ref_root) override { return statements_.observe_sync(ref_root); }
  Task<FileStatus> prepare_rename(NodePointer node, NodePointer new_parent, std::string new_name,
                                  ThreadId thread) override;
  [[nodiscard]] FileStatus check_rename(const Node& node) const override {
    return swaps_.get_handovers().check_database_rename(node);
  }
  Durability observe_rename(const CompletedRename& rename) override;
  void observe_failed_rename(Node& directory, std::string_view name, ThreadId thread) override;
  Task<> prepare_reply(NodePointer node) override;

 private:
  static filesystem::PolicyTraits make_traits();
  /// Only ClickHouse can tell which statement a call belongs to, so every change needs the agent.
  [[nodiscard]] FileStatus check_agent() const;
  Task<> recover_definition(NodePointer definition);

  bool has_agent_;
  Runtime& runtime_;
  Tree& tree_;
  ContentStore& contents_;
  filesystem::RenameGate& rename_gate_;
  TableLoads loads_;
  DiskLayout layout_;
  DefinitionChecker definitions_;
  StatementModel statements_;
  CompoundRenames compound_renames_;
  DatabaseRenames database_renames_;
  SystemRenames system_renames_;
  TablesInDoubt tables_in_doubt_;
  DefinitionsInDoubt definitions_in_doubt_;
  TableSwaps swaps_;
  LocalReloads local_reloads_;
  Placeholders placeholders_;
  ViewChecks view_checks_;
  WriterChecks writer_checks_;
};

/// Calls `function` with the policy of ClickHouse's disk, as ViewHost::call_policy() does.
Task<Status> call_disk_policy(filesystem::ViewHost& host,
                              std::function<void(ClickHousePolicy&)> function);

}  // namespace blobpool::clickhouse
