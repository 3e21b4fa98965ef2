#pragma once

#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/statements/running_statement.h"
#include "clickhouse/sql/classifier.h"

namespace blobpool::clickhouse {

/// Above ClickHouse's max_query_size by a factor of 64.
inline constexpr std::uint64_t kMaxStatementSize = 16 * kMiB;

/// Enforces the classifier's decisions. CREATE, ATTACH and ALTER each end by renaming a new `.sql`
/// file, and fail if that rename fails.
class DefinitionChecker {
 public:
  DefinitionChecker(const filesystem::PolicyContext& context, DiskLayout& layout,
                    QueryRunner run_query)
      : tree_(context.tree),
        layout_(layout),
        contents_(context.contents),
        find_process_(context.find_process),
        refused_disk_changes_(context.journal, "refused_disk_changes"),
        run_query_(std::move(run_query)),
        unregistered_uuids_(context.journal, "unregistered_uuids") {}

  /// Gives `file` its UUID before it becomes the definition `name` of `directory`. Logs the reason
  /// and fails with EPERM if the definition is refused.
  Task<FileStatus> admit_definition(NodePointer file, NodePointer directory, std::string name,
                                    ThreadId thread);
  Task<> classify_stored_definition(NodePointer file);
  /// Call it before `file` is opened. If it defines a detached table whose UUID a refused ATTACH
  /// has removed from ClickHouse's memory, this registers that UUID again.
  Task<> restore_uuid(NodePointer file);
  /// Fails if `name` is the directory of a local table whose change to this disk was refused.
  [[nodiscard]] FileStatus check_new_entry(std::string_view name, ThreadId thread) const;

 private:
  [[nodiscard]] DefinitionState make_state(std::string uuid,
                                           const Classification& definition) const;
  FileStatus check_change(std::string_view subject, const Classification& previous,
                          const Classification& next, ThreadId thread);
  /// Returns why a new database or table is refused, or an empty string.
  [[nodiscard]] std::string find_creation_refusal(std::string_view name,
                                                  const Classification& definition) const;

  Tree& tree_;
  DiskLayout& layout_;
  ContentStore& contents_;
  ProcessFinder find_process_;
  /// By UUID, the ClickHouse that has the refused storage policy in memory.
  JournaledMap<std::string, ProcessId> refused_disk_changes_;
  QueryRunner run_query_;
  /// By UUID, the ClickHouse that has lost it.
  JournaledMap<std::string, ProcessId> unregistered_uuids_;
};

}  // namespace blobpool::clickhouse
