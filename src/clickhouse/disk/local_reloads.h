#pragma once

#include "clickhouse/disk/disk_layout.h"
#include "clickhouse/disk/statements/running_statement.h"

namespace blobpool::clickhouse {

/// Follows a definition's file name in that of its mask. Such a file is never committed.
inline constexpr std::string_view kMaskSuffix = ".mask.tmp";

/// Reloads local tables by DETACH and ATTACH, and retries until that succeeds or ClickHouse exits.
/// The agent's reload, which exchanges a table with a follower's, needs a pooled table.
class LocalReloads {
 public:
  LocalReloads(const filesystem::PolicyContext& context, const DiskLayout& layout,
               QueryRunner run_query);

  /// ClickHouse has shut down the table of `definition` for a DROP that the mount has refused.
  /// Does nothing if it is pooled, or if its engine needs no reload.
  void add_stopped_table(const Node& definition, ThreadId thread);
  /// The starting server `thread` loads a mask instead of `definition`. The reload waits until no
  /// placeholder is left.
  void add_masked_table(const Node& definition, ThreadId thread);
  /// Whether ClickHouse still has the mask of `definition`, or its stopped table.
  [[nodiscard]] bool awaits_detach(const Node& definition) const {
    return reloads_.contains(definition.inode) &&
           reloads_.get_map().at(definition.inode).step != Step::attach;
  }
  /// Call it once the masks are removed.
  void start_reloads();

 private:
  enum class Step : std::uint8_t { wait_for_placeholders, detach, attach };
  struct Reload {
    ProcessId server = filesystem::kExitedProcess;
    Step step = Step::detach;
  };

  Task<> run_reloads();
  /// Returns false if the table needs another attempt.
  Task<bool> reload_table(Inode inode);

  Runtime& runtime_;
  Tree& tree_;
  ProcessFinder find_process_;
  const DiskLayout& layout_;
  QueryRunner run_query_;
  /// By the inode of the table's definition.
  JournaledMap<Inode, Reload> reloads_;
  bool is_running_ = false;
};

}  // namespace blobpool::clickhouse
